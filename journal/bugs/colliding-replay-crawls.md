# A replay took minutes if its unique values had moved

**Found by** measuring [the rule that a row waits for its rival](../replica-rules.md#who-gives-way). No release had it.

**How it showed.** After a seek back over 100,000 rows whose unique values others now had, a MySQL replica had no watermark for 401 s, on a crowded machine. It did end, with the right rows: no timer ends a flush whose server answers.

**Cause.** Each such row took three round trips: a write that failed, its wait, and the delete of its former version. At 20 ms each, that would have been 100 minutes.

**Fix.** Once a replay's write has failed, the sink asks which of 100 rows have rivals, and lets just those wait together. The same replay took 24 s, under about half the load. Each figure is of one run.

**Cost.** One collision has all the rows of its chunk looked up. Rivals in a reload, or in an index over a prefix or an expression, or in the user's own, are still found one by one.

**Test.** `test/replicas.TestRules`, "a replay takes no round trip for each rival".
