# After a topic's retention, a Debezium sink's clear deleted nothing and said nothing

**Found by** an independent model-run test of the Kafka sink.

**How it showed** Retention dropped a topic's 100 rows, and 50 were then dropped from the store and scanned again. A reader kept all 100.

**Cause** A clear knows only the keys that the topic still has. The notice covers the others, but Debezium's readers get none, and nor did leftover keys.

**Fix** A topic that the sink creates for Debezium is compacted, and keeps every record for as long as the brokers' retention would have. Leftover keys get a `clear_own` notice if the topic has dropped records.

In any other Debezium topic with no notices, the sink stops before a clear if a partition no longer starts at 0, unless its URI says `readers=events`. No fix exists for a key that is already gone: it is only in the readers' copies, and stock readers take no record for a range. So the remedy is a new topic.

Every first snapshot and addition begins with a clear, so a new sink was at first accepted and then stopped. Now `create`, `update`, `change` and `seek` ask for the topic's start offsets if they need a clear, and are refused.
They go on if the brokers are silent for 3 s, since changes must work in an outage.

| Other way | Why not |
|---|---|
| Go on, and say so in the part's last error | It was so at first. The copy was still wrong |
| Refuse every topic that can expire, at `create` | It stops the many sinks that never clear, and the policy can change later anyway |
| Trust a topic whose policy is `compact` | It may have been `delete` before. Kafka's compaction leaves the start at 0 (KAFKA-7556), so the start says more. A broker that moves it, as kfake does, gets a needless stop |
| Skip the clear of keys that the subscription has never followed | Another sink may have left them. The ledger forgets deleted names, and knows none from before the upgrade |
| A second, compacted topic of keys | It needs rights that users have not given |

kfake applies retention to compacted topics too, so the first reproduction still shows there. Kafka does not, but the fix has not been run against it.

**Test** `TestATopicThatIsMadeForDebeziumKeepsItsKeysForAClear`, `TestLeftoversThatRetentionHasDroppedGetANotice`, `TestARequestIsRefusedIfItsClearWouldStopTheSink` and `TestAClearStopsIfNothingCouldTellReadersOfKeysThatHaveExpired`.

**The reproduction.** With this change to its broker, it shows the bug on `9d9df55`, and holds after the fix. Without the change, the sink stops at the clear.

```diff
-handle("/retain", func(*kadm.Client, string, int, *http.Request) { cluster.ApplyRetention() })
+handle("/retain", func(*kadm.Client, string, int, *http.Request) {
+	if policy := cluster.TopicInfo("t").Configs["cleanup.policy"]; policy == nil || *policy != "compact" {
+		cluster.ApplyRetention()
+	}
+})
```
