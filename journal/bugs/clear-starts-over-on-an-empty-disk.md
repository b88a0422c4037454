# A Kafka clear starts over in each process with an empty disk

**Found by** an independent test of what the manual admits.

**How it shows** A topic takes 25 s to read, and its puller is replaced every 20 s by one with an empty `--data-dir`. The sink never passes a `TRUNCATE`. No row is wrong.

**Cause** The progress is a set of keys as large as the partition, and only the local disk has it.

**What was tried** [The page on the first fix](clear-starts-over-in-a-new-process.md) has six designs, of which two were built. Each lost rows or only divided the time. No other has been tried.

**Test** `TestAClearGoesOnFromAnEmptyDisk`, which is expected to fail.
