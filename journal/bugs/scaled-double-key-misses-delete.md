# A delete missed a key with a DOUBLE(M,D)

**Found by** an independent model-run test that followed public reports on like tools.

**How it showed.** Rows whose key had 1.14 in a `DOUBLE(10,2)` stayed at the replica, under a watermark.

**Cause.** The server rounds the fraction alone and stores 1.1400000000000001, which the literal 1.14 does not equal.

**Fix.** The sink rounds in the same way, so one literal both writes and finds the value. Past 15 decimals that rounding changes digits that readers see, so such a column gets no scale. Dropping every scale would keep all bits, but readers would see a `FLOAT(10,2)` cut to six digits.

**Cost.** A table with a scale of over 15 is altered once.

**Test.** `test/replicas.TestRules`, "floats with a scale are written and found" and "a double keeps more decimals than the server can round to".
