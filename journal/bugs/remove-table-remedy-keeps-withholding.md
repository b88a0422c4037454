# Adding and removing a table in one command left it withheld

**Found by** an independent model-run test of upgrades.

**How it showed.** The changelog's way to end an old exclusion succeeded, and new tables still waited.

**Cause.** A subtraction keeps a stored exclusion, and did so even if the same command had just undone that.

**Fix.** It goes by the rules so far.

**Test.** `filter.TestOneCommandEndsAnExclusionAndSubtractsItsTable`.
