# A DDL that waited for one report blocked all of a table's readers

**Found by** an independent model-run test from public reports.

**How it showed.** Queries by key waited 50 s, again and again, in both servers.

**Cause.** The `ALTER` queued for its lock ahead of them for that long.

**Fix.** It waits in short tries, and rests between them. MySQL's wait at the end of a rebuild stays long, since giving up would undo the work.

**Test.** `test/replicas.TestRules`, "a DDL lets readers in while it waits for a long one".
