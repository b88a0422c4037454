# A listed new column let out the one that the same `ALTER` dropped

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md).

**How it showed.** One statement dropped `ssn` and added `nick`. A list with `nick` sent the earlier values of `ssn` to a consumer that lagged. This was never released.

**Cause.** A column in the same place was taken for the same column.

**Fix.** Only its id or its name shows that. A guess may hide a column or ask about it, and never sends one.

**Test.** `view.TestWhatAStreamSendsOfThePast`.
