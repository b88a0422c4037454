# A former replica's own columns kept its table from being adopted

**Found by** a model's reading of the code, and then by a test on all three servers.

**How it showed.** A table had been kept as the manual says, and was later adopted with a snapshot. The sink stopped, since `_fairfeed_partition` already existed.

**Cause.** Adoption took that column and `_fairfeed_rowid` for the user's.

**Fix.** It drops them once the table has passed its checks, and adds them again if it needs them.

**Cost.** That may rewrite the table.

**Test.** `TestRules`, "a former replica's own columns do not keep it from being adopted".
