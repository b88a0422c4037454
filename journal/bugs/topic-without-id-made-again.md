# At a broker with no topic ids, a topic that was made again got watermarks and no rows

**Found by** an independent model-run test of the Kafka sink.

**How it showed** At a broker of Kafka 2.7's protocol, a topic of 100 rows was deleted and made again. The sink went on `delivering`, and `update` with the same URI left the topic empty.

**Cause** A topic was known by its id, which such brokers give as zero.

**Fix** There a topic is also known by the time of its first record, which the aborted record of a check provides. Once retention has dropped that, a topic that does have a first record must be a new one.
The writer looks before each commit. Refusing such brokers would have stopped sinks that work, and a mark in a consumer group or in the topic's settings needs rights that users have not given.
A new topic passes for the old one only if its own first record has expired before any part looks at it.

**Test** `TestATopicWithNoIDThatIsMadeAgainIsFilledByAnUpdate` in `test/sinks`, and `TestATopicWithNoIDKeepsItsMarkWhenItsRecordsExpire`.
