# A DDL that copied a replica's table refused rows that the sink had taken

**Found by** an independent model-run test of the replicas. The `ascii` column was a lead of a model's.

**How it showed.** `INT` to `BIGINT` stopped the sink if another column had the largest `FLOAT(10,2)` in MariaDB, or a virtual value that was cut short in either server. The latter also kept an `ascii` column from being widened.

**Cause.** The server checks every row again when it copies a table, and only the sink's own widenings ran in a lenient mode.

**Fix.** An `ALTER` of such a table is lenient whenever each stored column's new type is sure to hold the old one's values. For a column that stops taking NULL, or leaves `ascii`, a statement before it fails at any row that would be altered. Any other stays strict, and may still stop the sink.

That guard was first an `UPDATE`. MySQL computed the virtual column for rows that it did not even match, and failed on those.

**Cost.** Each guard scans the table.

**Test.** `TestRules`, the group "rewrites".
