# Recovering with no CPU to spare

## The problem

`larkspur-chaos.yaml` had never passed, and we blamed the log, which a restart loses. That guess was wrong. On an idle machine the same
build passed seed 1. So we drew twelve seeds, took the one with the most crashes of pullers (seed 9, with 22), and sampled every puller's CPU, rates and queues every
three seconds. Every figure here is one run on a 32-core machine that also ran other tests. No run lost, misordered or invented a row.

| Build | What it added | Seed 9 |
|---|---|---|
| `e4807b7` | [Shared history](shared-history.md), [kept streams](silent-nodes.md) | Collapsed at 422 s and never recovered: lag 218 s at the end |
| `ef4f842` | Moves weigh their replay; replays take turns | Stopped at 385 s, with the scan at 82% |
| `9f9d93f` | Standbys get one slot beside a scan | Worse. Stopped at 380 s, with the scan at 64%, after lag of 188 s |
| `dfeec99` | Half of the slots instead; a leaver's places are kept | Failed: the analyst was live 35 s after the last fault |
| `e31807a` | History is spread over the pullers and yields; standbys lose their urgency again | Passed: the analyst was live at 410 s, and all were fresh as the faults ended |

## The collapse

Two nodes restarted, which held every watermark for a while. A puller then froze for 5 s. Pieces found their pullers' probes late, or half a second
apart, and moved. Each move replays everything above the watermark. Replays took 43% of a puller's CPU, mostly in reading the disk, and the feed fell behind
its streams. A registration's end then queued behind a full window of rows, so their rate fell from 500 a second to under 10.
Watermarks therefore stayed put, and each replay was longer than the last.

`overload-in-faults.yaml` is that sequence alone.

| Build | Fresh after the last fault |
|---|---|
| `d3ece95`, before | 80 s, and only because the writes stopped |
| `0ade9f9`: a move must gain more than its replay costs | 4.8 s |
| `ef4f842`: and replays take turns while processors are crowded, and sift chunks in place | 3.7 s |

The first change is enough for this case. The turns stay for the replays that cannot be avoided, after a crash, but no run isolates their gain.

## A graceful stop was worse than a crash

On SIGTERM a puller waited until the others had new standbys for its slices. With three pullers each then followed everything, and went on doing so until the
hand-back, which needs all to be fresh at once. Two overlapping stops left one puller serving nearly everything for four minutes.

| | Replace the leaver (`9f9d93f`) | Keep its places for 30 s (`dfeec99`) |
|---|---|---|
| Registrations for one restart at Larkspur's size, by arithmetic | 667,000 | 333,000 |
| Most registrations at once, in seed 9 | 1.5 million (on `e4807b7`) | 1.2 million; 1.0 once a long drain no longer used up the 30 s |
| Its slices' standbys meanwhile | Kept | None for the restart and about 10 s more |

We keep its places. A crash during a rolling restart now costs about 10 s of lag instead of one.

## Who gets the slots

A registration needs 2 ms of a slot and holds it for about 10, so a warming standby wastes most of what it gets. It used to get five slots of six,
and the scan ran at a quarter of its speed. With one slot the standby took three times as long, and the next crash found it cold. Half is a compromise, and was not tuned further.

History was served one job at a time across the cluster. The puller with that job was out of CPU and held 225 slots, while the other two had work queued and none.
Slots now go to the puller that holds the fewest. That same puller's registrations took 30 ms each, so history also yields while a large recovery waits.

## Left alone

- A restarted puller catches up from its readers' acknowledged positions, which are a minimum over all slices. The other copy's progress would often be far later.
- A consumer that restarts forgets everything above its watermark. If it has none yet, it owes all changes since its snapshot began, and that debt grows by the second.
