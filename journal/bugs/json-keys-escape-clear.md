# With Debezium and `key-format=json`, a clear missed keys that have spaces

**Found by** an independent model-run test of the Kafka sink.

**How it showed** The prefix `{"t": "g` was removed, and none of its 20 keys was deleted.

**Cause** The record's key is written without spaces, and the sweep tested that against the store's ranges.

**Fix** Such a record has the store's bytes in the header `key_bytes`, which the sweep goes by. Records of earlier releases have lost their spaces for good, and the changelog says how to rebuild.

**Second fix** Two keys that differ only in spaces were still one key to compaction and to a clear. Keeping the spaces everywhere would have moved every such key to another partition at the upgrade, away from its rows.
So they are kept in a topic that had no rows when the sink came to it, and the sink's identity records that. Every record there has `key_bytes`, by which a later subscription knows to do the same.

A topic with an earlier release's rows keeps its form, and the changelog says to move to a new one. Hashing the key without its spaces would have kept the partition, but only a tombstone could remove the old record, and that may be the twin's.

**Test** `TestAClearFindsKeysInJSONByTheirOwnBytes`, `TestKeysInJSONThatDifferOnlyInSpaces` and `TestASinkThatIsNewToAnEarlierReleasesTopicLeavesKeysInJSONAsTheyAre`.
