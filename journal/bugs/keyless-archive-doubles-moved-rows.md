# Archives in Redis and OpenSearch doubled the rows that a reorganization moved

**Found by** an independent model-run test of the sinks.

**How it showed.** After `REORGANIZE PARTITION`, a table with no key had each live row twice. [The earlier fix](archive-doubles-moved-rows.md) had reached only replicas and files.

**Cause.** Such rows were set aside only if the table's own id changed.

**Fix.** They are also set aside when a partition goes with no removal, or a list lacks one. These sinks can only set a whole table aside, so the source then sends the whole table again.
A first fix left that out, and the rows of the other partitions went aside and never came back. The test's second partition showed that.

**Test.** `TestRedis/keyless`.
