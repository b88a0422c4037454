# A replica forgot a rescan that it had failed to ask for

**Found by** a model that reviewed the design.

**How it showed.** By reading: after one failed call, the table had no watermark until the operator asked.

**Cause.** The sink stored that it had asked, and then asked.

**Fix.** The doubt stays stored until its clear comes, and each owner asks once it has a watermark. The first try asked at each owner's first flush. Random histories showed that each request then put the last one's clear off, for ever.

**Test.** `test/replicas.TestRules`, "a request for a rescan that fails is made again".
