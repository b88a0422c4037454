# A deleted document could show again while an OpenSearch sink repeated its changes

**Found by** reasoning, while the sink was designed.

**How it showed.** A row is written and then deleted, both above the stored position. The sink fails. By the time that the next owner repeats the put, the server has forgotten the delete: after `index.gc_deletes`, a minute by default, or after its own restart. Searches then found the row until its delete was repeated too.
It needed no failure where a primary key moves between row ids: a shard that was a minute late brought a put for a key that another shard had since deleted.

**Cause.** Deletes went ahead of the position, and so ahead of older rows that could still come.

**Fix.** For a store that forgets deletes, [the driver](../../internal/sink/keyed/held.go) holds each until a checkpoint covers it. The flush stores that timestamp, sends the deletes, and then stores the position. An owner that finds the two apart sends only the last row of each key between them.
A delete now shows with the watermark, a second or two after a put would. A flush with deletes writes the state twice. Redis keeps its own record of deletes until the position passes them, and is as it was.

| Option | Why not |
|---|---|
| A longer `gc_deletes` | It costs heap for each delete, and does not outlast a restart |
| A new owner nets all changes up to its claim, as this page first proposed | After an outage, or in a snapshot, that is hours of rows on disk, and none is shown meanwhile. It also misses the late shard |
| Store the deletes with the position, and then send them | One statement may delete millions of rows, and the state is one document |
| A new owner drops the rows up to the stored timestamp | A rolling snapshot's row may be older than that, and never have been sent |

A new epoch may still take keys back, as after a seek. The watermark is withdrawn then.

**Test.** `tables.TestOpenSearch/replayed` fails an owner before each write of the state, against a real server with `gc_deletes` at 0.
