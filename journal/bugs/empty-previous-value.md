# A put over a row with an empty value was called an insert

**Found by** an independent model-run test of the sinks.

**How it showed** With `--previous-values`, Debezium's `op` was `c`, with a null `before`, for a put over a value of no bytes. The raw encodings give a null `previous_value`. The copy's rows are right. TiKV's Go client refuses to write such values.

**Cause** TiKV's feed cannot say it. In `cdcpb.Event.Row`, `old_value` is plain proto3 `bytes`, whose absence and emptiness are the same on the wire, and `op_type` has no insert.
TiKV does know: `get_old_value`, in `components/cdc/src/old_value.rs`, returns an `Option`. But `delegate.rs` sends it with `unwrap_or_default()`, so the stand-in is right to send the same for both.

**Options** An insert and a put over an empty value are the same bytes on the feed, so no function of the event can tell them apart. The answer must come from elsewhere:

| From | Why not |
|---|---|
| Nowhere: call every put `u` | Wrong for every real insert, in stores that have no empty value at all |
| Remembering the keys whose value is empty | Unknown without a snapshot, and after every restart. The same change would be `u` at one try and `c` at the next. Storing the keys needs room without bound |
| Reading the store just below every such commit | Right, but it breaks the cap on each node's work. See below |

That read was tried apart from the sink, with TiKV's Go client, on 4,000 inserts of one row each. A request has one version and one shard. Reading as of the last watermark, and following the stream from there, would let one shard's inserts share a request. But the target load has 500,000 shards and 400,000 changes a second, so few would.
The stand-in, on three shared cores, answered 2,700 a second one at a time, 7,800 with four in flight and 22,500 with 64. The Debezium sink otherwise takes 1.2 million rows a second, on eight cores.
So within the scheduler, which must have all work on shards, a stream of inserts would hold the nodes' scan slots for good, at the cost of others' snapshots and recoveries. Outside it, it would be a load on the store with no cap.
Either would fall on every user of previous values, and almost none has an empty value.

**Fix** We had concluded that nothing was left to try, and had missed that the reads need not be made for everyone. A sink that has had a snapshot sees an empty value before any put over it.
So the subscription's record has one bit, set by a snapshot for a sink. The sink clears it in etcd before it delivers an empty value, and reads the store only while it is clear.
A replay, an import, skipped rows and a time with no sink leave it clear too. So does an upgrade. `empty-values=never` overrides that.

In a rolling scan a change may stand in for a row, whose value is then never seen. So a sink also reads from each start, new epoch or clear until the next watermark.
A part has at most 32 reads in flight, at the store's lowest priority, and one for each shard and commit. They take no scan slot.
In single runs on a busy machine, a file sink caught up on 100 transactions of 1,000 inserts in 3.0 s with the reads and 1.8 s without, and on 10,000 of one insert in 2.4 and 2.0 s.

The API's own `previous_value` is still empty for both.

**Test** `TestAPutOverAnEmptyValueIsAnUpdate`, `TestTheStoreIsReadOnlyWhereAnEmptyValueMayHaveBeen` and `TestASinkKnowsOfNoEmptyValuesOnlyIfItHasSeenAll`.
