# After a topic's retention, a Debezium sink's clear deleted nothing and said nothing

**Found by** an independent model-run test of the Kafka sink.

**How it showed** Retention dropped a topic's 100 rows, and 50 were then dropped from the store and scanned again. A reader kept all 100.

**Cause** A clear knows only the keys that the topic still has. The notice covers the others, but Debezium's readers get none, and nor did leftover keys.

**Fix** A topic that the sink creates for Debezium is compacted, and keeps every record for as long as the brokers' retention would have. Leftover keys get a `clear_own` notice if the topic has dropped records.

**Open** A topic that exists already with `cleanup.policy=delete`, and has no notices. A key that retention has dropped gets no delete. That matters if it was removed from the subscription, or if the store has lost it with no change on the feed, and then nobody knows it. The part's last error now says so, with the remedy.
Stopping the sink would bring no key back, and would stop streams of events that keep no copy. A second, compacted topic of keys would work from then on, but needs rights that users have not given.
No fix exists for a key that is already gone. It is then only in the readers' copies, and Debezium's encoding has no record for a range that stock readers take: Flink's fails on any `op` but the four of rows.
Removed keys that the store still has could be scanned for their names. That is a new kind of scan, of keys that are not followed, and it would still miss those that were deleted before it came, so no copy could rely on it.
A stop would have no remedy that keeps the topic and its stock readers: the topic's start stays past 0 once it is compacted, and `watermarks=true` writes the notices that they fail on. Refusing the `change` would make it depend on the brokers, and forbid removals at most topics of events.
What remains is to change the policy of a topic that is not the sink's, which would end the retention that its owner chose, or to refuse such topics, which released users have.
kfake applies retention to compacted topics too, so the first reproduction still shows there. Kafka does not, but the fix has not been run against it.

**Test** `TestATopicThatIsMadeForDebeziumKeepsItsKeysForAClear`, `TestLeftoversThatRetentionHasDroppedGetANotice`, and `TestAClearOfKeysThatAnExistingTopicHasDropped`, which is expected to fail.

**The reproduction.** With this change to its broker, it shows the bug on `9d9df55`, and holds after the fix. Its topic is one that the sink creates, so that says nothing of the open case.

```diff
-handle("/retain", func(*kadm.Client, string, int, *http.Request) { cluster.ApplyRetention() })
+handle("/retain", func(*kadm.Client, string, int, *http.Request) {
+	if policy := cluster.TopicInfo("t").Configs["cleanup.policy"]; policy == nil || *policy != "compact" {
+		cluster.ApplyRetention()
+	}
+})
```
