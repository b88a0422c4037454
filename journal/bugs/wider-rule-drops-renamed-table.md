# Adding a wildcard dropped a renamed table from a replica

**Found by** an independent model-run test of `apply`.

**How it showed.** A stream had stopped at a rename. `shop.*` was added to the file, and the replica dropped the table.

**Cause.** Any rule that matched the former name counted as leave to drop it.

**Fix.** Only a rule that removes one of its names does, and the plan lists the table as left out.

**Test.** `view.TestACommandAnswersForAllThatACopyWouldLose`.
