# A put over a row with an empty value is called an insert

**Found by** an independent model-run test of the sinks.

**How it showed** With `--previous-values`, Debezium's `op` was `c`, with a null `before`, for a put over a value of no bytes. The raw encodings give a null `previous_value`. The copy's rows are right. TiKV's Go client refuses to write such values.

**Cause** TiKV's feed cannot say it. In `cdcpb.Event.Row`, `old_value` is plain proto3 `bytes`, whose absence and emptiness are the same on the wire, and `op_type` has no insert.

**Open** Three ways were weighed. Calling every put `u` would be wrong for every real insert. Remembering the keys with empty values is forgotten at each restart, and unknown without a snapshot. A read of the store just below the commit would be right, but costs a round trip for each transaction that inserts, and sinks have no way to the store's rows.

**Test** `TestAPutOverAnEmptyValueIsAnUpdate`, which is expected to fail.
