# A clear skipped keys whose last record was a delete of a lower version

**Found by** an independent model-run test of the Kafka sink.

**How it showed** A part restarted during a rescan, and a prefix was then removed. By the readers' rule, 20 of its rows stayed for good.

**Cause** The repeated clear deleted rows that were newer than itself, with tombstones that lost to them. The next clear took those tombstones at their word.

**Fix** A clear no longer deletes a row that it does not void. It also keeps each key's highest version, and deletes again if that is a row, which mends what earlier releases wrote unless compaction has dropped the put. See [the account of the clear](../kafka-clear.md).

**Test** `TestAClearDeletesARowThatOutlivedAnOlderDelete`.
