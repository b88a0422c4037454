# With Debezium and `key-format=json`, a clear missed keys that have spaces

**Found by** an independent model-run test of the Kafka sink.

**How it showed** The prefix `{"t": "g` was removed, and none of its 20 keys was deleted.

**Cause** The record's key is written without spaces, and the sweep tested that against the store's ranges.

**Fix** Such a record has the store's bytes in the header `key_bytes`, which the sweep goes by. Records of earlier releases have lost their spaces for good, and the changelog says how to rebuild.

**Open** Two keys that differ only in spaces are still one key to compaction and to a clear, as they are to any reader that parses them. Keeping the spaces in the record's key would have moved every such key to another partition at the upgrade, away from its rows.

**Test** `TestAClearFindsKeysInJSONByTheirOwnBytes`, and `TestKeysInJSONThatDifferOnlyInSpaces`, which is expected to fail.
