# An excluded table came, without its rows, once a twin took a name that it had had

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** The excluded `cards` became `old` and then `vault`, and a twin became `old`. After any change of rules, `vault` was sent with no scan.

**Cause.** A twin's name ended the hold of any table that had ever had it, under the former rules too.

**Fix.** Whether a table was held back is [recorded as it gives up a name](../held-tables.md#the-past-is-recorded). A name under which it was held ends nothing.

**Cost.** None beyond that record.

**Test.** `view.TestAChangeOfRulesEndsNoHoldInRetrospect` (`later twin`).
