# With the listed rights, no topic could be made at brokers that bound compaction's lag

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** The sink retried `INVALID_CONFIG` for ever.

**Cause** Without `DescribeConfigs` it could not read the bound, and asked for a week.

**Fix** It has the brokers validate a week, a day, an hour and a minute, and takes the first that passes.

**Test** `TestATopicIsMadeUnderABoundThatTheUserMayNotRead`.
