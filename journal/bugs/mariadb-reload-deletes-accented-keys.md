# A reload in MariaDB deleted the rows whose latin1 key had an accent

**Found by** an independent model-run test of the replicas.

**How it showed.** After `--rescan-table`, 600 of 900 rows were left, under a watermark. The key had two columns. Keys in gbk went the same way.

**Cause.** MariaDB does not convert a literal within a tuple to its column's character set. So the sink did not find the rows that it had just written, left them marked as stale, and swept them.

**Fix.** Every comparison with a literal converts it first. The sink also counts the rows that it finds, and stops if any that it wrote is missing.

**Cost.** Longer statements for such keys.

**Test.** `test/replicas.TestRules`, "keys in other character sets are found".
