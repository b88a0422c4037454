# Nothing shared waits for one consumer

## The problem

fairfeed promises that a subscription waits only on its own shards and its own consumer. We had kept that for scan slots, and thought little of the rest.
Independent model-run tests then stopped a whole puller with one pause, one stalled reader, or thirty rolling snapshots. Each time, something that all streams share was held across a wait that a consumer controls.

A consumer controls five waits: a send that blocks, the leg's turn to send behind such a one, a pause, a rolling snapshot's window, and `--scan-rate`.

## The rule

What is shared is either never held across one of those waits, or is taken back when another needs it, or has a way round that loses nothing.

| Resource | Held across such a wait? | What keeps the rule |
|---|---|---|
| Scan slots | No | A read takes its slot last, and frees it before its pages are sent |
| Turns at the log's disk | No longer | [Heartbeats do not block the leg](bugs/stalled-reader-keeps-disk-turn.md) |
| The rate of both gates | No | A grant is spent at once. One that is not used delays nobody further |
| The read gate's memory, for pages | Yes | Taken back, as below. Repairs have a reserve |
| The same, for overlays | Yes | [A quarter at most, and taken back](bugs/rolling-snapshots-deadlock.md) |
| The same, for refills' buffers | No | A refill reads at the store's pace. They have an eighth at most |
| A read of history that jobs share | Its result is | Each job counts all of it, and lets go as it does of its own |
| The log's memory and disk | Cursors and pins are | The log drops its oldest blocks regardless, and the leg reads the store |
| Refills' disk, and their 256 places | Yes | The largest gives way. A leg with no refill gets key order |
| The disk for a very hot key's history | Yes | A read with less disk keeps the oldest part, and reads again |
| The disk itself, if it hangs | No | [Every call is given up after 10 s](bugs/hung-data-disk-stops-consumers.md) |
| The feed's memory and its registrations | No | The feed never waits for a leg |
| What merged streams remember having delivered | Yes | A stream that is refused sends `Rewind` at its next change of leg |
| Claims for messages that are being made | Yes | The call is ended, and [ordinary messages pass the line](bugs/slow-readers-of-large-rows-starve-others.md). Its own pieces [wait only briefly for each other](bugs/pieces-in-step-hold-memory.md) while one of them waits for memory |
| The budget for messages in transit | Yes | Connections that stall are closed, and so are [those whose streams do](bugs/stalled-readers-block-other-pullers-sends.md). A stream that is reset [gives back all that it has](bugs/closed-streams-leak-send-budget.md) |
| Promises of the heap | No | They end with a call's first message |
| A subscription's scan rate | Yes, among its own legs | A booking lapses by itself |

A hung storage node can still tie up memory: two reads a slot for each job, within that job's share. They move when its shards get new leaders, and repairs have their reserve meanwhile.

## Taking pages back

| Option | Verdict |
|---|---|
| End the leg | Not built. The error waits behind the rows that the consumer is not reading, the status loses the leg that says whom it waits for, and the reader may move to a puller that must register the slice |
| Stop counting a stalled batch | Not built. It is still in memory |
| Rewind the job's tasks | Not built. They have been advanced, cut and dropped by the time their pages are in a batch |
| **End the job, and begin another from what the leg has sent** | Chosen. A new leg does the same, so no new state is reached |

The message that is on its way cannot be called back. It is sent by a goroutine of its own and counted when it arrives, and the next job begins only then. So no row is lost or sent twice.
That one message of each leg is no longer the gate's. Like a live one, it is the port's to bound.

A stalled job keeps half of its share while reads still flow. Most sinks are slower than a puller, and would otherwise have each page read several times whenever memory was busy.
A wait at the send gate is no reason for a recall: that is the puller's own order, and a large row on a short link would never go.

## What we got wrong

- **Taking memory back was not enough.** In the seeded test, a few slow consumers with rows larger than the gate had it in turn, a second each. They were the oldest, so a healthy snapshot got three rows in 150 s. Recalled legs now share a lane, which takes turns with the others.
- **One message for each leg was too many.** The port counts only what a merge is sending, and a stalled plain consumer had eight more waiting. Thirty of them, with rows of 1 MB, took a puller of 256 MiB to 356. The legs of a merge in the puller now take turns, so that the others' pages stay where they can be taken back.
- **A job that had ended still pointed to its last batch,** and its leg kept the job for its status. Every account said that the memory was free; only a heap profile did not.
- **The window counted a message before it was sent.** A recall between the two would have left it full for ever. It now counts at the send.
- **A rate limit would never have let a recalled leg send,** since each new page booked anew at the back of the line. The booking now outlasts the page.

## What it costs

- Pages have 8/9 of the memory that they had.
- While memory is short, a slow consumer's pages may be read more than once.
- While it stays short, a rolling snapshot over its share gets no row through if each send of its changes blocks for over a second. Such a consumer is not keeping up with the changes either.
- A goroutine for each heartbeat and each message of pages, and a copy of the smaller pages for the streams that a puller merges itself.
