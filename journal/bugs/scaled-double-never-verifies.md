# A `DOUBLE(10,2)` never verified

**Found by** an independent model-run test with cases from public bug reports.

**How it showed.** Every row with 1.14 was listed, and again after each repair.

**Cause.** MySQL rounds that to 1.1400000000000001 and shows 1.14. `verify` compared every bit.

**Fix.** Where the replica's column has a scale, both sides are compared to so many decimals.

**Cost.** None.

**Test.** `test/tables.TestReplicas`, "verify compares what readers see".
