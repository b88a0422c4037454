# MySQL's errors put a row's value in the log and before a monitor

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Error 1411, from a generated column at the replica, was quoted whole.

**Cause.** Messages were withheld only if their number was listed. PostgreSQL's replicas likewise passed on syntax errors, and whatever a trigger raised as a lack of privilege.

**Fix.** Only the messages that are known to have no value are shown.

**Cost.** An unlisted error gives only its number.

**Test.** `mysql.TestOnlyMessagesThatAreKnownToQuoteNoRowAreShown` and `postgres.TestAReplicasErrorsQuoteNoRow`.
