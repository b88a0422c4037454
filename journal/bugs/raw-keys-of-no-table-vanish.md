# Raw keys that are spelt like the rows of no table are left out

**Found by** a model's reading of the code, and shown by an independent model-run test of earlier suspects.

**How it shows.** A program beside TiDB commits a key that is spelt like a row or an index entry, under an id that TiDB has given out and that no table has. A later watermark comes, and the change never does.

**Cause.** A stream of raw keys leaves out what SQL cannot see, since TiDB deletes such keys by range, unannounced.

**Fixed where nothing else is asked for.** `create` and `change` refuse keys that lie only under such ids. That also catches a mistyped id. It goes by the ids that the puller has heard of, so it misses one from the last moment, and any while a first look at the definitions takes over 2 s.

**A wider subscription must now choose.** On a store with TiDB, `create` and `change` refuse keys that include an id which no table has, given out or not, until `--sql-keys-only` says that only what SQL sees is wanted.
The choice is not stored, since every stream does the same with either. So earlier subscriptions go on, as does one that was made before the store had a table.

**No rule can deliver those keys.** A dropped table's rows stay until GC, and TiDB's other servers write to it for a moment after the drop. Once its definition is gone, the store holds the same bytes for those as for another program's keys. One must be delivered, and the other must not.

| Way | Why not |
|---|---|
| Leave out only the ids that a puller has seen defined | A puller that starts after a drop puts the dropped rows in snapshots, and pullers disagree |
| Read the definitions back to the GC safepoint | Rows outlast that until the collector reaches them |
| Go by `mysql.gc_delete_range` | Built, and dropped: see below |

**The attempt.** A stream read that table as it opened, and left out only the ids that it listed, or that the stream had seen defined. A test wrote the table's row after the drop, as we understand TiDB to do once the job ends, and opened a stream at each step:

| Opened | Another program's key, under an id that no table ever had | The dropped table's row |
|---|---|---|
| Before the drop | Came | Came, rightly |
| Between the drop and its row in `gc_delete_range` | Came | **Came under a watermark, and no `Clear` would follow** |
| After that row | Came | Was left out, **and so was another program's key under that id** |

Following the table would bring the `Clear`, but only after that watermark. So an ordinary `DROP` would give wrong answers, to spare a program that writes among TiDB's own keys.
Closing the gap needs the arguments of running DDL jobs, a private format that we cannot check against TiDB. Under a dropped table's id no rule can help, since TiDB's late writes have the same bytes.

**A second suspicion was ruled out by reading.** A read of history ignores an event whose rows were too large to hold. That takes over 8 MiB of rows before a message's last. TiKV's `cdc` component ends a batch of a catch-up by its bytes, after reading old values, and cuts events and messages at 6 MiB. So only a live command is that large, and its rows are above the read's end.

**Test.** `TestRawKeysUnderAnIDOfNoTableAreRefused` in `test/tables` checks both refusals, and the remedy.
