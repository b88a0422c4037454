# A peek marked its subscription as failed

**Found by** an independent model-run test of the promises to consumers.

**How it showed.** A `GET` read up to the rename of a withheld column. The state became `failed`, though no consumer had come that far.

**Cause.** Any stream that its rules stopped recorded why.

**Fix.** Only one with a session does. A peek still stores the lineage that it traces, which is what any stream would find there.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`forward`).
