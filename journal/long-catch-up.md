# A catch-up of minutes, among faults

## The problem

`larkspur-chaos.yaml` failed on separate machines, for the analyst alone. Its consumer is killed at 197 s and again at 404 s. A consumer that is killed forgets
everything above its watermark, and this one has none until every slice has its snapshot and its history. So at 202 s it owes all changes since 10 s,
most of which no log holds any more. If it has no watermark by 404 s, it owes them once more, and no puller's link could carry that in time.

The store sends a shard's history from a timestamp up to the present, newest first, with old values. That has three consequences:

- A puller takes in 2.1 bytes for each that it sends, and a shard costs more the later it is read. At 300 s the debt is about 65 GB on the pullers' links, which have 500 to 600 MB/s to spare.
- History cannot be read in slices of time, so the watermark does not move until the last shard is in.
- One key's history is useless until it is whole, and a slot reads 21 MiB a second. The hottest key has 400 MB by then.

## Options that were not built

| Option | Why not |
|---|---|
| A position with a timestamp for each slice | A consumer may drop what is above its watermark, and the manual says that it comes again |
| No replay until the scan has ended | The scan needs slots and the replay needs links, so they do best side by side |
| A log that survives restarts | One puller comes back with an empty disk, and 6 GiB holds only 135 s |
| The least advanced keys first, after a change of puller | The same bytes by arithmetic, and more rounds, each with a tail |

## What was changed

We sampled every puller's link, slots and queues every three seconds. Between runs on real machines we used a mock: two fifths of the load, in network
namespaces, with each puller's link limited to 200 MB/s both ways together.

| What we saw | Change |
|---|---|
| A registration needs 2 ms of a slot and held it for about 24, so each restart took 20 s of all the slots | A grant lasts 40 ms. [Scans also keep every node busy](checks.md#a-second-look) |
| Two fifths of history's CPU was in growing buffers. A page that ended at 128 KiB wasted what was on its way | Pages grow to 1 MiB, in reused buffers |
| A job threw away what was newer than its start. If it outlasted the log, it read every shard again | Later pages go up to the present |
| A puller that was cut off for 6 s dropped 2 GB of log, and the pieces that came back started over | A laggard's probes keep the log, on standbys too |
| Two pullers had finished while the third had over half a minute to go | A piece moves to an idle puller |
| One piece's history crawled, taking equal turns at the consumer with the others' replays | History gets half |
| With ten nodes cut off, their tasks filled a job's window and the other fifty idled | The window leaves out what piles up |
| The last 30 s were one read on each puller. We inferred a hot key, in the 128 KiB window that a node's reads share. Each fault began it again | Such a key gets a connection of its own |
| A key that outgrew the disk kept only the remainder, and was read again from the start | It keeps the oldest that fit, and the next read starts after them |

No run isolates one change. In the mock the analyst was not live at 380 s with the first three, and was at 370 and 355 s with the first five.
One more mock run, on a host that had slowed by half, was not live at 360 s.

## On separate machines

Seed 1, with three power losses and four partitions of 15 s added, one about every 75 s. They were planned by hand to match the first run's logs, and fell between 4 s early and 10 s late.
Pullers had 8 cores and were in one zone with the consumers. From the second run on we measured the machines first, and gave the pullers quick ones.

| Commit | Scan at 150 s | Analyst live | Outcome |
|---|---|---|---|
| `8f075b7` | 75% | Never | Failed |
| `2996211`: the first five changes | 92% | Not by 404 s | Stopped at 430 s. Its consumer's 4 cores were a limit too; later runs gave it 8 |
| `65fddbf`: the first seven | 89% | Not by 404 s | Stopped at 505 s. Only single reads were left at 361 s |
| `3181256`: all | 45% | Not by 400 s | **Stopped at 400 s, with standing subscriptions 290 s behind** |
| `eddb5b8` | 95% | 333 s | All fresh before the last fault ended, but failed by [the lab's mistake](checks.md#a-stop-taken-for-a-fault). As ten nodes came back, one had 10 tasks where 9 are allowed |
| The same, with the lab mended | 96% | 193 s, just before the first kill | Passed. Worst lag 27 s |

**The fourth row is the one to remember.** Those machines' tunnels were 61 to 79% busy as the scan began, against 42 to 52% in the fifth, and were full at about 400 MB/s.
After two pullers restarted at once, nothing was left to catch up with. No policy of ours makes up for a link that is nearly full to begin with.

## What we got wrong

- We blamed the store's machines, which had cores to spare. And we went on looking for wasted reads after the first three changes, when counters showed under a tenth. The limit was the link.
- We took the bulk for the whole problem. It was done by 345 s in the third run, and the tail lost that run.
- A real partition closes a node's stream after 5 s, where the lab's keeps it for 10: gRPC gives its keepalive's time-out to TCP. After 15 s, ten nodes took another 20 to 30 s to register again.
  We left that, since TCP's own back-off would resume a kept stream little sooner.
