# Where the manual contradicted itself

An independent model listed the promises of `f4bab5e9`, and found 14 pairs that disagreed. Where the product could keep the stronger statement, it was changed. Where a summary overstated a documented design, the summary was.

| The stronger statement | Against it | Outcome |
|---|---|---|
| A restore of etcd is safe unless every puller's disk goes back, and that disk is only a cache | Pullers that stay away for 75 s leave copies wrong | [Still open](bugs/etcd-lost-with-every-witness.md). Only the log is now called a cache |
| A replica's watermark means exactly the source's rows | `ENUM` keys and substituted keys merged | Fixed: such rows are kept apart or refused. [Writes that no feed carries](bugs/writes-that-no-feed-carries.md) are still open |
| After `--start` a replica shows no watermark | With `adopt=true` it does | Both stand. The first is about skipped rows, and `adopt=true` says that the tables have them. Withholding the watermark would break the takeover from TiCDC |
| Databases get whole transactions | Several parts split them | The summary was corrected |
| Files get each change once | Restores, and crashes in a rolling snapshot, repeat some | The summary was corrected |
| JSON fields keep their meaning | `share_done` went from bytes to rows | That is released, and to change it back would break the promise again. The metric's description was wrong, and now says rows |
| Every release opens what earlier ones stored | Some exports may be refused | Only [those that a command of `c298870` damaged](bugs/older-export-drops-sink-identity.md), which is what the manual now says |
| The memory limit holds from 128 MiB | Large rows and sinks pass it | See [large rows](bugs/large-rows-pass-small-memory-limit.md) and [sinks](bugs/sink-parts-pass-their-memory.md) |
| One consumer reads a part, a frozen one is replaced, and a backlog shrinks | Three known issues | See [takeovers](bugs/later-change-hides-takeover.md), [HTTP workers](bugs/frozen-http-worker-keeps-its-part.md) and [backlogs](bugs/restarting-consumer-outgrows-the-disk.md) |
| A refused import changes nothing | Large files go in steps | The summary was corrected |
| Lag is the watermark's age | Statuses show the acknowledged position's | The summary was corrected |
| A withheld column never gets out | It did after a seek past its rename | Fixed |
| A Kafka copy is right through every DDL | With no snapshot, a change of columns sent no rows again | [Fixed](bugs/unsnapshotted-topic-keeps-old-columns.md). So are [deletes of the rows from before such a subscription](bugs/unsnapshotted-topic-keeps-truncated-rows.md), but for [some that stay open](bugs/topics-readers-keep-unknown-rows.md) |
| At 75% of etcd's quota only deletes are written | File sinks wrote until 100% | [Fixed](bugs/file-sinks-fill-etcd.md) |
