# A put over a row with an empty value is called an insert

**Found by** an independent model-run test of the sinks.

**How it showed** With `--previous-values`, Debezium's `op` was `c`, with a null `before`, for a put over a value of no bytes. The raw encodings give a null `previous_value`. The copy's rows are right. TiKV's Go client refuses to write such values.

**Cause** TiKV's feed cannot say it. In `cdcpb.Event.Row`, `old_value` is plain proto3 `bytes`, whose absence and emptiness are the same on the wire, and `op_type` has no insert.
TiKV does know: `get_old_value`, in `components/cdc/src/old_value.rs`, returns an `Option`. But `delegate.rs` sends it with `unwrap_or_default()`, so the stand-in is right to send the same for both.

**Open** An insert and a put over an empty value are the same bytes on the feed, so no function of the event can tell them apart. The answer must come from elsewhere:

| From | Why not |
|---|---|
| Nowhere: call every put `u` | Wrong for every real insert, in stores that have no empty value at all |
| Remembering the keys whose value is empty | Unknown without a snapshot, and after every restart. The same change would be `u` at one try and `c` at the next. Storing the keys needs room without bound |
| Reading the store just below the commit | Right, but it breaks the cap on each node's work. See below |

That read was tried apart from the sink, with TiKV's Go client, on 4,000 inserts of one row each. A request has one version and one shard. Reading as of the last watermark, and following the stream from there, would let one shard's inserts share a request. But the target load has 500,000 shards and 400,000 changes a second, so few would.
The stand-in, on three shared cores, answered 2,700 a second one at a time, 7,800 with four in flight and 22,500 with 64. The Debezium sink otherwise takes 1.2 million rows a second, on eight cores.
So within the scheduler, which must have all work on shards, a stream of inserts would hold the nodes' scan slots for good, at the cost of others' snapshots and recoveries. Outside it, it would be a load on the store with no cap.
Either would fall on every user of previous values, and almost none has an empty value. It was not put into the sink.

Nor would a refusal do. The put that is misnamed looks like every insert, so only the earlier write of the empty value could be refused. The sink need not have seen that, and passing it would make a copy wrong whose rows are right today. No fix is left to try.

**Test** `TestAPutOverAnEmptyValueIsAnUpdate`, which is expected to fail.
