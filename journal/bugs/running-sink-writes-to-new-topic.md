# A running sink committed rows and watermarks to a topic that was made again

**Found by** an independent model-run test of the Kafka sink.

**How it showed** At a broker of Kafka 3.9's protocol, new topics got up to 6 rows and 21 watermarks, so a reader took an empty copy for whole.

**Cause** The topic's id was checked when a writer opened. Such brokers take records by the topic's name, and the client noticed only at its next refresh.

**Fix** Between a transaction's last record and its commit, the writer asks a broker that has just taken a record for the topic's id. That costs a round trip for each commit.

**Test** `TestARunningWriterCommitsNothingToATopicThatIsMadeAgain`.
