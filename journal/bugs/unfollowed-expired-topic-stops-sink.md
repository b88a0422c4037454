# A Kafka sink stopped at a topic that it never followed

**Found by** an independent model-run test of the sinks' fixes.

**How it showed.** A subscription with `readers=events` left a topic, which retention trimmed. One of another table, with the same pattern, then stopped at its start. With nothing trimmed, it could delete rows there.

**Cause.** The [rebuilding of topics for events](rebuilt-topic-keeps-truncated-rows.md) took every marked topic in the register.

**Fix.** The mark names the subscription that wrote the topic. A sink empties those that it marked itself, and those of its tables. Any other keeps its mark, and is emptied if a DDL brings it a table.

**Cost.** None.

**Test.** `kafka.TestAnothersTopicForEventsIsLeftAloneUntilItGetsATable`.
