# Replicas that began together at a new MySQL server deadlocked

**Found by** `test/replicas`, when one group of its cases was run alone. An expected failure had passed for this wrong reason, and its log showed that.

**How it showed.** Error 1213 within 30 ms of the start, in most runs. A sink would try again.

**Cause.** Each creates the sink's own tables, and since [the replicas' rules](../replica-rules.md) replaces the view. Those statements wait for each other's metadata locks.

**Fix.** They take turns under a named lock, and wait for it at most 5 s. With the lock alone, one run in 30 still deadlocked, since each waiter replaced the view again. So a sink looks for the tables once more in its turn.

**Test.** `go test ./test/replicas -run TestRules/mysql/limits`, whose cases begin together.
