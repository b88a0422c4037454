# Raw keys that are spelt like the rows of no table are left out

**Found by** a model's reading of the code, and shown by an independent model-run test of earlier suspects.

**How it shows.** A program beside TiDB commits a key that is spelt like a row or an index entry, under an id that TiDB has given out and that no table has. A later watermark comes, and the change never does.

**Cause.** A stream of raw keys leaves out what SQL cannot see, since TiDB deletes such keys by range, unannounced.

**Fixed where nothing else is asked for.** `create` and `change` refuse keys that lie only under such ids. That also catches a mistyped id. It goes by the ids that the puller has heard of, so it misses one from the last moment, and any while a first look at the definitions takes over 2 s. A wider subscription, such as to `t`, must be accepted, and still leaves them out.

**No rule for the rest was found.** A dropped table's rows stay until GC, and TiDB's other servers write to it for a moment after the drop. Once its definition is gone, the store holds the same bytes for those as for another program's keys. One must be delivered, and the other must not.

| Way | Why not |
|---|---|
| Leave out only the ids that a puller has seen defined | A puller that starts after a drop puts the dropped rows in snapshots, and pullers disagree |
| Read the definitions back to the GC safepoint | Rows outlast that until the collector reaches them |
| Go by `mysql.gc_delete_range` | Not tried. The stand-in has no such table, so it could not be tested |

**A second suspicion was ruled out by reading.** A read of history ignores an event whose rows were too large to hold. That takes over 8 MiB of rows before a message's last. TiKV's `cdc` component ends a batch of a catch-up by its bytes, after reading old values, and cuts events and messages at 6 MiB. So only a live command is that large, and its rows are above the read's end.

**Test.** `TestRawKeysUnderAnIDOfNoTableAreRefusedOrDelivered` in `test/tables` checks the refusal, and is expected to fail for the wider subscription.
