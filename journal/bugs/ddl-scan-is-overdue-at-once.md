# A scan that a DDL brought was overdue at once

**Found by** a model's reading of the code.

**How it showed.** Only in a unit test: under a subscription that was an hour old, a new scan's last shard had been due for 52 minutes. Overdue pages weigh as much as first registrations, and do not sit out a failover.
The same age decides whether a scan passes higher priorities.

**Cause.** The scheduler timed every scan from its subscription's acceptance. Only the status knew when a DDL had brought one.

**Fix.** Both ask `Subscription.ScanBegan`. A scan that no acknowledgement shows yet counts as new. Its rank within its lane is still its subscription's, as after a seek.

**Cost.** A DDL's scan does not age until its consumer has acknowledged a position that owes it.

**Test.** `TestAScanThatADDLBringsIsNotAsOldAsItsSubscription` in `internal/deliver/leg`.
