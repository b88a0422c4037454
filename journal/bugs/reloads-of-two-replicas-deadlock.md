# Two replicas that reloaded at one server waited for each other

**Found by** `test/replicas`, whose cases share a server.

**How it showed.** MariaDB now and then ended one reload's transaction for a deadlock. A sink would try again.

**Cause.** The replicas share `fairfeed.stale_rows` and `fairfeed.waiting_rows`. A delete of much of such a table scans all of it, and so waits for the others' uncommitted rows.

**Fix.** These deletes take the form that already keeps a replica's parts from each other's locks.

**Cost.** In MariaDB a reload removes each mark with a statement of its own.

**Test.** `test/replicas.TestRules`, "a reload waits for no other subscription's locks".
