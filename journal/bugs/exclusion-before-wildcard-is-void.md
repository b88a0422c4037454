# An exclusion before a wildcard was accepted, and did nothing

**Found by** an independent model-run test of withholding.

**How it showed.** `--table '!shop.cards' --table 'shop.*'` sent that table.

**Cause.** An exclusion had to match some table, but not to decide for any.

**Fix.** A `!` rule is refused if a later rule covers it, or later patterns accept all its tables. That holds for a wildcard that a change adds, too.

**Test.** `tables.TestAReplaySendsWhatWasSentThenOrStillIs/voided`.
