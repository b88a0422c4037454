# A column that was dropped before its table's rename escaped the new name's rule

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** `users` lost `ssn` and became `people`. A list of columns for `people` sent the earlier values of `ssn`. This was never released.

**Cause.** Only the columns that a later version still had were judged by its rules.

**Fix.** A column that has gone is judged by each later name of its table too.

**Test.** `view.TestWhatAStreamSendsOfThePast`.
