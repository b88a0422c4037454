# A replica killed its own long `ALTER` at each try

**Found by** an independent model-run test from public reports.

**How it showed.** Behind a balancer that closes silent connections, a rebuild was begun 13 times, and no table got a row.

**Cause.** Each new owner ended its predecessor's session, whatever that was doing.

**Fix.** It waits for an `ALTER`. PostgreSQL gets the DDL and its commit in one request.

**Test.** `test/replicas.TestRules`, "a long DDL outlasts its connection".
