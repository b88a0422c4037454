# Many tables outran a replica that was 3 ms away

**Found by** an independent model-run test from public reports.

**How it showed.** With 1,000 changes a second over 500 tables, the lag grew to over 50 s in 90 s.

**Cause.** Each table of each chunk cost several round trips.

**Fix.** [A commit is one window](../replica-window.md), with many tables to a request. The same script now lags 3 to 6 s.

**Test.** `test/replicas.TestRules`, "round trips do not grow with the tables".
