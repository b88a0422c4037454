# What broke

The data path was written first and attacked afterwards, in five ways: reading it, simulating each package against a model,
the scenarios, the [history check](../docs/internals/history-check.md), and the [fault campaign](../docs/internals/lab.md#fault-campaigns).
Reading and simulation found every lost or misordered change. The rest took real processes, and some took hundreds of seeds.

## Wrong answers

| What broke | Found by | Fix |
|---|---|---|
| A lost change. A newly followed range counted as resolved at its start, so history was read up to there past an open lock, and the feed dropped that commit as old | Reading | History waits until the store has moved the range on |
| Repeats out of order. A range that was dropped and followed again was logged twice | Reading, twice over. The first fix missed a merge with a dropped neighbour | It starts above everything logged |
| Lost changes. TiKV sends no live writes for keys that begin with `r` | Reading TiKV | They are polled as history |
| That poll lost open transactions, whose locks hold nothing back on such keys. The stand-in hid it | Reading TiKV again | A poll waits for them, and the stand-in behaves as TiKV does |
| Invented snapshot rows. A page that ended between two of a job's ranges was followed by the rows in between | Reading | The rest of the shard is clipped to the ranges |
| A consumer left on an old value. Both halves of a split stream remembered all that their parent had delivered. One rewound, they merged, and the other's memory stripped the replay | The merge simulation | A rewind voids what was inherited |
| A watermark of 0. Unfollowed keys counted as resolved at 0, so pullers reported no lag and a new one never got a slice | Using the command line, and the feed's tests | They count as never |
| An update sent as an insert. A catch-up from below the GC safepoint lacks previous values, and it was logged before the safepoint was read. The right error came a moment too late | The history check, seed 1209 | If previous values are wanted and a change has none, the catch-up is held until that read |
| A replaced consumer was served. A puller woke from a pause and admitted its session from an old cache | The history check, seed 2907. An earlier sign, an `Opened` with no rows, had been put down to a check that was too strict | A reconnection asks etcd, and settles for the cache only after 500 ms |
| After a seek, a new stream opened in the old generation, or was aborted for no reason | The history check, seeds 8049, 8074, 8119, 10104 and 11104 | A stream with no position always asks etcd |
| A consumer with a session but no position outlived a seek | The history check, seed 10069 | A seek ends the sessions |
| So did the Go client's peek through a gateway, which has no session | The history check, seeds 11004 and 12089 | It gives the gateway a position from the start |
| A lost change of 5 MiB. The memory limit refused a repair's page and left the stream open. The leg counted the page as sent, and its other goroutine sent a watermark over it | The history check, seed 33204, and then reading. We first suspected shared reads of history, and 30 seeds with far more large rows showed nothing. The clue was that both streams had reopened a leg just afterwards. With refusals planted, one seed in four lost a change, and with the fix none of the four | A leg sends nothing after a message that failed |
| A peek read on through a delete and an import with no `Opened`, under the old epoch, since only its legs reconnected | The history check, seed 50601 | A leg from before an import is refused |

## Stalls and unbounded memory

| What broke | Found by | Fix |
|---|---|---|
| On a backlogged stream a new shard looked silent and was registered again, which added to the backlog | A cold start with silences but no faults | Rounds older than the registration do not count |
| A split's children took their parent's peer id, so a dead lock there could never be resolved | Reading TiKV | Each takes its own |
| A shared lock failed the resolver's whole call, and an old pessimistic one made a dead transaction look alive | Reading TiKV | Only puts and deletes are passed on |
| A dead transaction whose prewrites TiKV hides held its shard for ever | Reading TiKV | A shard 30 s behind its stream is searched for locks |
| A catch-up rejoined the back of a long queue every 10 s | Reading TiKV | Its patience doubles |
| Reading the safepoint filled PD's log and took its GC mutex | Reading PD | A call that only reads |
| A half-open connection with no live shard was kept | Reading | Keepalive pings |
| A recovery's route waited for those of a large new range | Reading | They are looked up apart |
| Spare locks and emptied maps stayed with each node, uncounted | Reading | Fewer spares; the map is rebuilt |
| The record of delivered changes had no bound during a replay under a long transaction | Reading | It gives way, at the price of a rewind |
| A scan that held no memory waited for ever if its page needed more than was free | Reading | Every job may have one page |
| A sparse cursor read the whole disk log in one call, was taken for dead, and began again | Reading | It reads in steps, with heartbeats |
| The log dropped what a leg was about to need, so it read history for ever | Reading | One pin lasts from the first read until the cursor exists |
| One mutex for the feed held a cold start to 3,000 registrations a second | Larkspur | A mutex for each node |
| A paced scan was always overdue and shut out newcomers | A scenario | Overdue tasks get only so many slots out of turn |
| A cancelled read gave its slot back before the node had stopped it: 11 ran under a cap of 7 | A scenario | It keeps the slot for 200 ms |
| That fix held history to 9 reads a second when legs were reopened often | The history check | An unwanted read may finish, and then costs nothing |
| Behind a 3 GiB transaction every lock looked old, and 690 innocent shards were registered again | A scenario | A stream's backlog is not taken for a transaction |
| Asking for huge pages touched them: 909 MB resident instead of 63 | A scenario | They are only advised |
| A puller that started while placement was away exited | The history check and the campaign | It keeps trying for `--connect-timeout` |
| Watermarks stopped for ever. The fix for the 3 GiB transaction aged a lock by its stream's clock. An abandoned one that held all of a node's shards stopped that clock 2 ms after its own start | The history check, seed 11039 | A stopped stream goes by the store's time |
| Watermarks stopped for ever, again. The lock resolver's client had no key codec, and cached the boundaries in a node's errors still encoded. A lock just after one was resolved in the shard before, with no error | The soak, after 16 minutes | The codec. `abandoned-in-churn.yaml` failed 42 seeds of 72 before, and none after |
| A standing subscription lagged 40 s because seven history reads, the last class, waited for two scans to end | The campaign, seeds 75 and 125, and a scenario | History has one slot on demand |
| With a cap of two, pages and history on demand would have left registrations nothing | Reading that fix | There, history yields |
| Twenty laggards took turns, so all finished after the log had moved on, and began again | The history check, seed 100 | They are served one by one, and [share their reads](shared-history.md) |
| A puller reached 133 MiB under a limit of 128. The runtime's limit leaves out 29 MiB of code | The campaign with small limits, 15 seeds of 15 | The shares are of what is left after 32 MiB |
| That fix left 32 MiB to work in under a limit of 64. With rows of 5 MiB, consumers took minutes to recover, or never did | The history check, six seeds | There are always 64 MiB, so a limit under 96 may be passed |

[tikv-audit.md](tikv-audit.md) has more on those found in TiKV's and PD's source.

## Planted bugs

Each was built into the product alone, and given five seeds of the campaign and five of the history check. The table counts the seeds that failed.

| Planted bug | Campaign | History check | Seen as |
|---|---|---|---|
| The right half of a split resumes from the present, not from its parent's timestamp | 2 | 2 | A change missing at a watermark |
| A merged shard resumes from its faster half | 0 | 2 | The same |
| A leg sends its resolved timestamp just before the rows that came with it | 5 | 5 | A change after its watermark |
| A page of history keeps the store's order, newest first | 5 | 5 | A key out of order |
| A new leg's replay is not stripped | 5 | 5 | A key out of order; a repeat with no rewind |
| A watermark is sent although it is below the consumer's last | 0 | 5 | A watermark going backward |
| The feed does not sort a catch-up | 0 | 0 | Nothing |

We expected the last to be caught. The feed takes the disorder for inverted commits, declares a gap and has the changes read again as
history, so no promise is broken; three of its unit tests fail. That is why the order of history pages was planted as well.
The lab's consumers always resume from their last checkpoint, so only the history check can see the sixth. One checker would not have been enough.

## The runs

All ran on 8-core AMD EPYC virtual machines, five or six seeds to a machine, or two under the race detector.

| Run | Commit | Result |
|---|---|---|
| `fairfeed-lab campaign --seeds 1-204`: 4,357 faults and 24 million rows a time | `4bd7844`, `bd7f1c2`, `a16e0ec`, `85dc173` | No safety violation in any. 3, 3, 4 and 5 seeds were not fresh in 30 s |
| 20 of those seeds and `small.yaml`, with pullers built with `-race` and given 4 GiB for its sake | `4bd7844`, `a16e0ec` | Passed, with no race |
| The history check with `--fault-gap 500ms`, 264 seeds | `e50b052` | 263 passed, three of them fresh only after 31 to 59 s. One never ended |
| `starvation.yaml` | `e50b052` | Passed. The longest wait was 480 s, and the bystander's lag 0.18 s at p99 |
| `soak.yaml`, 30 minutes and 62 million rows | `4bd7844` | No safety violation, but it failed on the missing codec |
| `soak.yaml` again, on a shared 32-core machine | `a335200` | Passed |
| The campaign's 204 seeds again | `eb82d8b` | No safety violation. Seeds 75, 80 and 125 were not fresh in 30 s, and 80 did not drain |
| The history check, seeds 50001 to 50072: 291,876 transactions and 8.9 million rows | `eb82d8b` | All passed |
| The campaign's 204 seeds, with its write load restored and the scan cap judged | `8f075b7` | No safety violation. Seeds 75 and 80 were not fresh in 30 s |
| The history check, 144 seeds on a 32-core machine: 744,034 transactions and 26.9 million rows | `a2ce1cd` | All passed, five of them fresh only after 45 s or more |

The first soak's three pullers, as medians of four minutes:

| From minute | 0 | 4 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|
| Goroutines, in the busiest | 469 | 482 | 482 | 482 | 484 | 483 | 480 |
| Resident MiB, puller 0 | 184 | 218 | 261 | 287 | 308 | 445 | 355 |
| Resident MiB, puller 1 | 185 | 218 | 250 | 271 | 302 | 271 | 279 |
| Resident MiB, puller 2 | 150 | 171 | 185 | 177 | 262 | 275 | 324 |

Goroutines are flat, and memory is not. From minute 16 the stalls made the logs keep more, but it had been rising before, and that run cannot say why.
The peak was 614 MiB under a limit of 1 GiB. In the first minutes of a run on `85dc173`, the live heap after a collection stayed between 24 and 48 MiB.

In the second soak, as medians of five minutes, goroutines stayed within three of where they began. Memory rose by a fifth to a third, and then stopped:

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| Resident MiB, puller 0 | 154 | 152 | 179 | 187 | 188 | 183 |
| Resident MiB, puller 1 | 215 | 213 | 233 | 244 | 258 | 251 |
| Resident MiB, puller 2 | 150 | 211 | 189 | 192 | 221 | 205 |

A third, on `8f075b7`, passed too. That build lets the heap grow to five times what is live, not three. Goroutines were flat, between 334 and 386:

| From minute | 0 | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| Resident MiB, puller 0 | 207 | 218 | 273 | 274 | 258 | 319 |
| Resident MiB, puller 1 | 213 | 251 | 245 | 258 | 298 | 310 |
| Resident MiB, puller 2 | 193 | 221 | 261 | 254 | 262 | 234 |

## Restarts at full load

Small stores hid these. They showed only at Larkspur's size, where a puller takes 10 to 30 s to register its shards.

| What broke | Fix |
|---|---|
| A restarted puller looked fresh, because a feed starts at a recent timestamp by decree. Streams moved to it and stalled | A probe reports nothing until the store has moved the feed on |
| After a whole-cluster restart, streams left their owners for standbys that had skipped the catch-up, and each read 40,000 shards from the store | A stream waits a minute for its owner before a move that costs that |
| A standby skipped changes that its slice's readers still needed, when the owner was lost too | It skips only what most of them have acknowledged |
| The lock resolver's cached route led to a frozen node, and watermarks stood for 12 s | It looks the primary key up afresh, with a short first try |
| A frozen puller could act late on a takeover that its consumer had retried, and fence that consumer. We inferred this from one unexplained `ABORTED` | A takeover can name the session that it replaces, and the Go client's does |

Ten minutes of such faults broke more. [overload.md](overload.md), [silent-nodes.md](silent-nodes.md) and [checks.md](checks.md) have the figures.

| What broke | Found by | Fix |
|---|---|---|
| Watermarks stood for good while pieces moved between stuck pullers, and their replays starved the feeds | `larkspur-chaos.yaml`, seed 9 | A move must gain more than its replay costs |
| Two graceful stops left one puller serving everything | The same | A leaver's places are kept |
| A 2 s pause of a node cost all of its registrations | Seed 2 | Its stream is kept |
| One slow acknowledgement silenced a stream's for 15 s, and a restarted puller caught up from there | Seed 1 | The pause only doubles |
| A change of puller rewound a whole read of history | Separate machines | Every message carries its progress |
| The scan cap was passed by starved pullers, at a node's waking, and by cancelled pages | Scenarios, and separate machines | Homes lend only the share of those they hear; nodes are probed; pages finish |
| Snapshots took turns until history outlived them all | The history check, seeds 20214 and 70024 | They go one by one, across pullers too |
| Keeping a silent stream made a sound node with silent shards lag 6.8 s | `silent-shards.yaml` | One shard is registered as a test |
| A live transaction spoke for a dead one on the same shard | Reading | Each is judged by its own locks |
| A snapshot whose consumer was killed twice never went live | Separate machines | [Nine changes to how history is read](long-catch-up.md) |
| One silent node stopped a puller's whole scan | The campaign, seeds 75 and 80 | [The next slice starts early](checks.md#a-second-look) |
| Resident memory crept up, with no leak | The soak | [Released pages stay released](memory.md) |
| A frozen node cost 5.3 s, against a goal of 4.5 | `larkspur-faults.yaml` | [Routes and locks no longer wait for each other](latency.md) |
| An ordinary move off a node in doubt was taken for a failover | Reading | Four of sixteen must move |

## Still open

- **Pullers whose links are nearly full do not recover** from two restarts at once ([long-catch-up.md](long-catch-up.md)). Nothing sheds the snapshot or the standbys to make room.
- **The campaign's seed 80 has little to spare.** It passed in the whole campaign on `eddb5b8`, and missed in seven runs of nine on a slow, crowded machine.
- **With two slots a node, catching up can take minutes.** The history check's seed 100 is [not explained](checks.md#the-history-checks-slow-seeds) by its slots.
- **The soak's `flat` check counts the warm-up,** and failed one of two quiet runs whose memory was level after it ([memory.md](memory.md#on-quiet-machines)).
- **A node had 10 tasks where 9 are allowed,** once, as a partition from every puller healed. We take it for a request that TCP delivered late, and did not trace it.
