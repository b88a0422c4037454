# Seven assumptions about Kafka and S3 were wrong

**Found by** a model's reading of the code beside those systems' clients and manuals. The tests use kfake and a model of a bucket, so none was seen on a real one.

| What is so | What followed | Fix | Test |
|---|---|---|---|
| Compaction drops tombstones after a day | A reader who was further behind kept deleted rows | A topic made for Debezium keeps them for 100 years. The largest number would overflow | `TestATopicThatIsMadeForDebeziumKeepsItsKeysForAClear` |
| Brokers may offer fetches by id, and have no ids | Every clear failed | Such a topic is fetched by name | `TestATopicWithNoIDIsReadByNameFromBrokersThatOfferFetchesByID` |
| Brokers may bound the lag of compaction | The topic could not be made | The least lag stays within that | `TestATopicIsMadeAtBrokersThatBoundTheLagOfCompaction` |
| A topic's limit counts compressed bytes | Rows that fit were refused | A large record is measured compressed, and goes alone | `TestARowThatFitsOnceItIsCompressedIsDelivered` |
| S3 answers a race with 409 | The part started again | The request is repeated | `TestAWriterOutlastsWhatABucketAsksItToRepeat` |
| Some buckets throttle with 429 or 408 | A marker's files were lost, and written again | They count as an outage | The same |
| The client repeats a write whose reply is lost | A writer took its own marker for another's | It reads the marker that is there | The same |
