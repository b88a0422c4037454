# A Kafka clear reads the whole topic again in each new process

**Found by** reading the code, as [the journal on convergence](../sink-convergence.md) records.

**How it showed** It has not been seen to stall a sink. A part that is moved or restarted more often than its topic takes to read would never get past a clear.

**Cause** How far the clear has come is kept in memory and on the scratch disk.

**Open** A repeat no longer deletes or announces anything twice, and loses nothing, but it reads from the start. Offsets alone cannot be resumed from, since no key is judged before its partition's end.
An aborted record could mark a finished partition, but would have to be searched for, and would not help a topic of one partition.

**Test** `TestAClearThatANewProcessRepeatsReadsOnlyWhatIsNew`, which is expected to fail.
