# Changes came again, out of order, with no `Rewind`

**Found by** an independent model-run test of the core promises.

**How it showed.** One puller with `--memory-limit 128MiB`, a transaction open for 22 s in a busy shard, and one pair of commits out of order. The stream rewound that one key. Then over a hundred other keys went back by 12 s unannounced, and `Batches` handed out thousands of changes twice.

**Cause.** A stream remembers what it has delivered above its progress, and indexes that record when a replay begins. The index tripled the charge, so the record was dropped for want of memory. The index alone still hid the replay. But a late commit, or a second gap, built the index anew from the empty record, and rewound only its own keys.

**Fix.** The entries that the index covers are kept until the replay is over, whatever the memory. Only later ones are dropped. A stream in a replay so keeps its record beside the index that it kept already.

Rewinding the replayed ranges at the moment of the drop would be wrong. Some of their changes have been sent again and stripped by then, and would not come a third time, so `Batches` would lose them.

A `Rewind` of very many ranges was also one event of any size, which a gRPC library would refuse. It is now cut as `Clear` is.

**Test.** `merge.TestAReplayStaysHiddenWhenMemoryRunsOutInItsMidst` tries both interruptions at 22 sizes of memory; seven failed. The random histories had inversions only with plenty of memory. `TestARewindOfManyRangesComesInEventsThatAnyConsumerAccepts`.
