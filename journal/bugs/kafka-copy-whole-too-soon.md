# A Kafka reader's copy was whole by the notices, while it was behind their watermark

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** In two ways, each of which passed by itself. After a puller's crash, a reader who goes by order had keys turned back to values from below its watermark. And during a rescan, with no fault, 17 of 20 keys were missing under the last epoch's watermark.

**Cause.** A watermark was committed before its position was acknowledged, so the next owner repeated changes from below it. A clear's deletes came before any notice of their epoch.

**Fix.** The rows are committed, the position is acknowledged, and only then is the watermark written (`sink/announce.go`). Rows wait at most 100 ms for that, since an acknowledgement can take 40 s among many consumers. A slower one's watermark goes with a later flush.
Before its first delete in a partition, a clear writes a notice of its epoch. That clears an empty range, which every reader that follows the manual already takes.
Rerunning the reproduction then showed a third way. The pump kept its last checkpoint across an epoch, so a watermark that had not been written under the old one was written under the new, ahead of its clear. It now forgets it.

Waiting for each acknowledgement was built first. It held the copy right, but would have tied rows to the budget for etcd's writes.
Finding the last watermark in the topic, and skipping what it covers, was rejected: in a shared topic that search has no bound.

**Costs,** only with `watermarks=true`. Each watermark takes a write to etcd, up to one for each `flush-interval` where there was one a second, and a transaction of its own. Watermarks lag by as long as acknowledgements do, and stop while etcd refuses writes.

**Test.** `sinks.TestAWatermarkInATopicIsAcknowledgedAlready`, which was added later: the announcer's own test passes even if no sink uses it. Also `sink.TestAWatermarkFollowsItsAcknowledgementAndRowsDoNotWaitForThat`, `TestNoWatermarkIsCarriedIntoALaterEpoch` and `kafka.TestANoticeOfTheNewEpochComesBeforeEachPartitionsDeletes`.
