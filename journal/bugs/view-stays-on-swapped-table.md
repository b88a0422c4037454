# A view stayed on the table that was swapped out

**Found by** a model-run trial of gh-ost's swap.

**How it shows.** A view over a PostgreSQL replica's table gives the old table's total under a fresh watermark, and a grant is gone. When the source drops the old table, the sink stops. At every server, an index that a user had added went with the old table.

**Cause.** The sink repeated the renames. PostgreSQL's views and grants follow the table, and every server's indexes do.

**Fix.** [The table stays, and the rows move](../replica-swaps.md).

**Tests.** `TestRules`, the group "swaps", and two cases of "crashes".
