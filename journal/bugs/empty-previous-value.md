# A put over a row with an empty value is called an insert

**Found by** an independent model-run test of the sinks.

**How it showed** With `--previous-values`, Debezium's `op` was `c`, with a null `before`, for a put over a value of no bytes. The raw encodings give a null `previous_value`. The copy's rows are right. TiKV's Go client refuses to write such values.

**Cause** TiKV's feed cannot say it. In `cdcpb.Event.Row`, `old_value` is plain proto3 `bytes`, whose absence and emptiness are the same on the wire, and `op_type` has no insert.

**Open** An insert and a put over an empty value are the same bytes on the feed, so no function of the event can tell them apart. The answer must come from elsewhere:

| From | Why not |
|---|---|
| Nowhere: call every put `u` | Wrong for every real insert, in stores that have no empty value at all |
| Remembering the keys whose value is empty | Unknown without a snapshot, and after every restart. The same change would be `u` at one try and `c` at the next. Storing the keys needs room without bound |
| Reading the store just below the commit | Right, but every insert would wait for a read, in a feed that other subscriptions share. The API's `previous_value`, the log and the peers' messages would all need a new bit. It was not tried |

**Test** `TestAPutOverAnEmptyValueIsAnUpdate`, which is expected to fail.
