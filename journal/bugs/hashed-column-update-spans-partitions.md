# An update of a hashed column is a delete and an insert in two partitions

**Found by** a review of the manual. An independent test then kept 16 such copies right, by the rule that the manual gives under Dispatchers.

**How it shows** With `partition=columns` or `index`, a reader that keeps one copy for all partitions, and compares no timestamps, may apply the delete last.

**Cause** The row must leave its partition, and Kafka orders nothing across two. TiCDC does the same.

**What was weighed** The new row could go to the old partition too, but would be stale there after its next update. Refusing those dispatchers for copies would end the readers that keep a copy for each partition, which are what they are for. So the manual's rule for copies now points to the exception.

**Test** `TestAReaderOfAllPartitionsKeepsARowWhoseHashedColumnChanges`, which is expected to fail.
