# A Kafka clear starts over in each process with an empty disk

**Found by** an independent test of what the manual admits.

**How it showed** A topic takes 25 s to read, and its puller is replaced every 20 s by one with an empty `--data-dir`. The sink never passed a `TRUNCATE`. No row was wrong.

**Cause** The progress is a set of keys, and only the local disk had it.

**Fix, for tables** A purge that takes over two seconds also leaves its checkpoint in the register, at growing intervals. [The earlier designs](clear-starts-over-in-a-new-process.md) took the set to be as large as the partition. But it has only the keys that are to go, and a tally can already give up half of its hashes for a later pass.
So one record has as many of the lowest hashes as fit, and each process gets further than the last.

**Cost** Up to 1 MB in the register for each such checkpoint, of which an hour's purge has about 30.

**What is left** A record holds about 6,000 keys. If no process lasts for one reading of a partition, it takes a reading for each 6,000 of its rows that go, which for a large table is as good as never. A topic of keys has no register, and still starts over.
An aborted record at the topic's end could hold its checkpoint, but the next process would have to find that among the deletes and the other parts' rows.

**Tests** `TestAClearEndsThoughNoProcessLastsForAPartition`, and for keys `TestAClearGoesOnFromAnEmptyDisk`, which is expected to fail.
