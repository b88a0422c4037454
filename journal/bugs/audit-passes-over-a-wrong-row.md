# The audit found a wrong row and did not mend it

**Found by** an independent model-run test of the replicas.

**How it showed.** Of two edited rows, the second stayed wrong until the next pass, with no watermark.

**Cause.** The slice that should have confirmed a repair had doubled. A difference in its new half passed for one that the repair had not mended.

**Fix.** A slice that is compared again does not grow.

**Test.** `test/replicas.TestRules`, "slices that grow mend every row in one pass".
