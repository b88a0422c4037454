# A replica's own commit outgrew the server's locks

**Found by** an independent model-run test from public reports.

**How it showed.** With 8,000 small tables, PostgreSQL said "out of shared memory" at every try.

**Cause.** The sink had joined thousands of the source's transactions, and never tried fewer. A reload also marked all tables in one.

**Fix.** A commit that is refused for its size is halved, between transactions. Marks and sweeps take a hundred tables each. `verify` still locks every table at once.

**Test.** `test/replicas.TestRules`, "a commit that the server finds too large is divided" and "a reload of many tables takes several commits".
