# The largest value of a FLOAT(M,D) stopped the sink

**Found by** an independent model-run test that followed public reports on like tools.

**How it showed.** 99999999.99 in a `FLOAT(10,2)` was refused with error 1264.

**Cause.** It is stored as 1e8, which is past the declared range.

**Fix.** The sink writes the bound of the range, which gives the same float. In MySQL neither `= 1e8` nor `>= 99999999.99` finds that row, so a key is sought as greater than the float before it.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "floats with a scale are written and found".
