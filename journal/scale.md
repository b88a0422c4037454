# Separate machines, and scale

## The problem

On one machine a delivery is a copy in memory. Larkspur's 2.2 million deliveries a second are about 400 MB/s on a wire, and every node
sends every puller up to 125 messages a second. With 300 nodes and three pullers on separate machines, 721f0dd had a lag p99 of 6 to 24 s,
and the analyst never went live. One puller sent 200 MB/s and no more, while the others sent 110 and 122.

The machines were virtual, of 2 to 8 AMD EPYC cores, and one loop took from 33 to 73 ms on them. Each figure is one run.
No run lost, misordered or invented a row.

## What the network allowed

| Limit | How it was measured |
|---|---|
| The machines lay in two zones. One TCP flow carried 41 to 99 MB/s across them, and 145 to 280 within one | Bulk transfers between idle machines |
| Across zones, eight flows between two machines carried 94 MB/s, where one carried 46 | The same |
| A machine's traffic goes through a tunnel with one thread. It was full at about 45,000 packets a second in, 25,000 out and 350 to 400 MB/s both ways together, and then dropped packets | The thread's CPU time and the interface's counters, every 3 s |

So there was no one ceiling of 200 MB/s. Three pullers that share the work evenly use 70 to 90% of that thread, and anything uneven fills it.

## Larkspur on 300 nodes

Three pullers, and the store on ten 4-core machines. Lag is the p99 from 10 to 130 s, bound 5 s; the analyst must be live by 170 s.
Pullers had 8 cores but in the first run. "Mixed" is two pullers in one zone and one in the other. "Near" is all three in the zone of the analyst and of most consumers.

| Commit | What was new | Pullers, consumer machines | Lag | Analyst live | Most pages on a node (cap 6) |
|---|---|---|---|---|---|
| d3ece95 | Slices weighed by their readers | 6 cores, 4 | 7.9 s | Never | 7 |
| ef4f842 and a9b24d3 | Load divided by the real period | Mixed, 4 | Never reached time 0 | | |
| 9f9d93f, a9b24d3 and b651e74 | Four connections to a puller | Mixed, 7 | 10.1 s | Never | 7 |
| b651e74 | | Mixed, 8 | 13.1 s | 183 s | 8 |
| 5176984 and patches | Unwanted pages finish; paced reads | Mixed, 8 | 5.04 s | Never | 6 |
| 598a795 and a patch | Paced reads | Near, 8 | 1.22 s | 149 s | 6 |
| 598a795 | | Near, 8 | 1.25 s | 147 s | 6 |
| 8f075b7 | The changes below | Near, 8 | 1.23 s | 128 s | 6 |

The passes therefore owe something to the machines. No later build was tried on the mixed ones.

Next, with a 2 ms round trip, one puller's machine lost power at 60 s and came back 5 s later. All were near.

| Commit | What was new | Lag | Analyst live | Most pages |
|---|---|---|---|---|
| 6c60ea8 | | 9.3 s | 173 s | 8 |
| c044fcb | Smaller reservations; a grace for reads; snapshots give way. Two other machines | 13.7 s | 147 s | 6 |
| d8f83a2 | 128 KiB on the wire for each node's pages | 1.6 s | 142 s | 6 |
| 8f075b7 | | 3.3 s | 138 s | 6 |

## What was changed

| Finding | Change | Result |
|---|---|---|
| The layout weighed a change once, however many read it, and no recut came | A delivery weighs half a change. The first cut is corrected after two measurements | 890,000, 960,000 and 855,000 deliveries a second |
| That recut made things worse: 79, 220 and 120 MB/s. Rates were divided by a nominal 5 s, and on the busiest puller the period was twice that | Divide by the time that passed | As above |
| All of a consumer's legs shared one flow, which a subscription's catch-up filled | Streams are spread over up to four connections | Time 0 came after 24 s, where it had not in over 100 s. That run also had more consumer machines |
| A cancelled page gave up its slot before the node heard of it | It may finish | The cap held |
| Each page of 11 KB reserved 256 KiB, so a puller had about 700 in flight and two could not fill 1,800 slots. Up to 35,000 slots a second were granted and given straight back | 64 KiB, once pages have been measured | Live at 147 s, from 173 |
| Lost packets silenced a node's feed, which closed its healthy read connection and freed those slots | The reads get a second to finish | The cap held |
| The 300 large shards' pages came in at 300 MB/s and silenced the feeds for a second. Healthy nodes were then registered again | 128 KiB in flight on each read connection | Lag 1.6 s, from 13.7 |

A silent node is still given up as soon as any of its shards is found to have a new leader, even by an ordinary move.

Whole Larkspur, on 60 nodes, used to miss `live` on these machines. On 6c60ea8, with near ones, it passed: lag p99 0.69 s, live in 1.22 times the scan floor.
A stream was fair by message, and a page was one message of 11 to 18 KB against a replay's 256 KiB; pages now go together. That change was not measured alone.

## Wrong guesses

| Guess | Measured |
|---|---|
| Acknowledgements can be delayed with `TCP_QUICKACK` | No change on loopback: 0.6 packets out for each one in |
| Acknowledgements fill the tunnel. So read each node's socket only every 30 ms | 17,000 packets a second out instead of 25,000, and 6% less CPU, but the tunnel was as busy and the verdict the same. It costs latency, and was dropped |
| gRPC's pings add packets | The windows were static already |
| More cores would do | The tunnel uses one |

## Ten minutes of faults

`larkspur-chaos.yaml` draws 70 faults. On top, each of the three pullers' machines lost power once, and there were four real partitions of 15 s.
Pullers had 8 cores, the store six machines of 4, and the consumers eight.

| Commit | Standing subscriptions | Analyst | Worst lag | Verdict |
|---|---|---|---|---|
| 598a795 | All fresh 5 s after the last fault | Had its snapshot at about 345 s; never live | 75 s | Failed |
| 8f075b7 | All fresh as it ended | Had its snapshot at about 320 s; never live | 105 s | Failed |

Safety and the scan cap held in both. In three earlier runs, up to 2e0ded1, standing subscriptions also needed minutes, and a node had 13 tasks where 9 are allowed.

The analyst fails by arithmetic. After its snapshot it is owed over five minutes of changes at 65 MB/s, which restarted pullers must read from the store,
taking in three bytes for each that they send. Its consumer is killed at 404 s, and a position has one timestamp for all slices, so that replay starts again.
About 140 million rows came twice in each run. A position that kept the progress of a replay would be the next thing to try.
The store's machines were 85 to 95% busy at one reading during the replay, so they may be a limit too.
They were not. [long-catch-up.md](long-catch-up.md) has what was, and the runs that followed.

## Ten times Larkspur

These are parts of `tenfold.yaml`, with every count scaled,
on ten 8-core pullers, sixteen 4-core store machines and sixteen for the consumers.

| Part | Commit | Lag | Analyst live | Verdict |
|---|---|---|---|---|
| A fifth: 120 nodes, a million shards, 800,000 changes a second, 61 subscriptions | Before 721f0dd | Stalls of up to 16 s | Never | Failed |
| The same | 1bc2edf | 0.55 s | 141 s, 1.298 times the floor | Passed, goals included |
| Three tenths: 180 nodes, 1.5 million shards, 1.2 million changes a second, 91 subscriptions | d8f83a2 | 77 s | Never | Failed |

The stalls did not come back, so which of the changes cured them is not known.

At three tenths two things ran out. One gateway subscription over the densest keys fell behind, while every other was under half a second at 100 s:
it is a single flow, and it crossed zones. And one puller's tunnel was full, at 97% where the others were mostly at 55 to 88%, so its share of the scan ended last, after the logs had filled.
The layout gives a slow machine as much as a fast one.

### With paced feeds and a first cut by rows

The whole was then run on 24 pullers, and [never went live](roofline.md). It has not been run since: by the roofline it needs all that these machines' tunnels can carry.
[Half](scenarios/fivefold.yaml) and [three tenths](scenarios/threefold.yaml) were, on machines taken as they came: pullers of 6 cores, and the store on 28 of 4.
**None reached time 0**, so none has a verdict, and no power was cut. Each was stopped once it could not finish in the time allowed.

| Part | Commit | Pullers, consumer machines | Stopped after | What was still behind |
|---|---|---|---|---|
| Half | `5c80ddb` | 24, 24 | 106 s | The owner of the large shards, at 410,000 changes a second. The 22 pullers without them were 0.3 s behind |
| Half | An early form of `1ddcbef` | 24, 24 | 126 s | One gateway stream of 150, by 54 s and losing ground. Every puller was under a second behind |
| Half | `899b02a` | 32, 24 | 116 s | The host withheld 60% of one store machine. Its nodes' registrations took over 54 s, and later held a score of streams 2.8 s back. Two gateway streams were 5 to 9 s behind |
| Three tenths | `899b02a` | 20, 12 | 72 s | Five gateway streams of 90, by 7 to 40 s. Every other was under a second behind |

So the feeds now fit. With 300 nodes a puller took in 70 to 100 MB/s in 17,000 to 22,000 packets, sent about as much, and used 1.5 cores.
What ran out is the path between particular pairs of machines. In the last run each of five gateways waited on its consumer's connection. The one that was looked at closely
had 3 MB queued, a round trip of 135 ms where its best was 5, and had carried 7 MB/s, which is about the subscription's own rate.
A Go client's keys come over many such paths. A gateway's come over one, and nothing moves its consumer to a better gateway.

### With one copy, and steering by the outcome

Pullers and the store had machines of 8 cores, and consumers machines of 4, all taken as they came. Lag is the standing p99 from 10 to 130 s, and the analyst must be live by 170 s.
Where a run says "power", one puller's machine lost it at 60 to 80 s and was back 5 s later.

| Size | Pullers, store and consumer machines | What was new | Cold start | Lag | Analyst live |
|---|---|---|---|---|---|
| Three | 10, 17, 16 | No `duplex`; [alarms hold back every puller](paths.md#false-alarms) | 95 s | 2.9 s | No: 48% scanned at 165 s |
| Three | 12, 15, 16 | No `duplex`; local alarms | 27 s | 0.70 s | **159 s** |
| Three | 16, 17, 16 | Power | 21 s | 2.4 s | **163 s** |
| Five | 20, 18, 24 | No `duplex`; power | About 60 s | A sample of 7 s | No: 117 s behind at 180 s |
| Five | 20, 18, 24 | Power | 16 s | 7.9 s | 186 s |
| Five | 32, 18, 34 | Power | About 25 s | 4.3 s at most | Stopped, with 49% scanned at 97 s |
| Five | 24, 26, 34 | Power | 16 s | 3.0 s | 187 s |

The last run held every promise and derived check but the analyst's 170 s. Tenfold was not tried, since it has fewer pullers for its load than the five that failed.

What ran out at five times:

- **The machines' packet thread.** Without `duplex` it was 91% busy on the puller that we looked at. With it the cold start was a quarter as long and the scan about a tenth quicker. So `duplex` stays, though no size passes only because of it.
- **Slot time.** The scan went at 0.85% a second, near its floor, until splits and moves began at 30 s, and at 0.5% until they ended. At one look 1,746 of 1,800 slots were held, for about 170 ms a page where the store's cost is 80.
  With 18 store machines those were 92% busy, but 26 did not help. Where a page spends that time was not traced.
- **A takeover** took 4.3 s with 32 pullers: about 1 s to notice, and 3 s in which each heir registered 20,000 shards beside the scan's pages. With 20 pullers it took 9 s, and `cluster status` had asked for 29.

### With second copies, ticks and lent slots

**The question.** Does [five times Larkspur](scenarios/fivefold.yaml) now pass with default flags, while one puller's machine loses power during the scan? If so, does `tenfold.yaml`, on 256 puller cores?
Since the runs above, pullers read [once a tick](ticks.md), keep a slot for several pages, and hold [second copies](second-copies.md) again. The first two should shorten a page's time in its slot. The last shortens a takeover, and doubles the feeds.

One machine cannot answer it. The cost in doubt is that of 300 nodes times 24 pullers, which is paid in packets and round trips that loopback lacks, and the stand-in alone needs several times 32 cores at this size.
The smallest cluster that can is about that of the last run: 24 pullers, with enough machines for the store and the consumers that neither is the limit.

**It does not pass, so tenfold was not run.** In all five runs every row was right, and the scan cap and the pullers' limits held.
Pullers had 24 machines of 8 cores, and consumers 30 of 4. The store had 24 of 8 in set A, and 34 of 6 in B and C. All were taken as they came. The power went at 61 s, and was back 5 s later.
Each row is one run. From the second on, the build also printed each move of a leg. Lag is the standing p99 from 10 to 130 s, bound 5 s, and the analyst must be live by 170 s.

| Run | Set | Build | Cold start | Lag | Analyst |
|---|---|---|---|---|---|
| 1 | A | `013e85b7` | 54 s | **10.7 s** | **59% scanned at 190 s** |
| 2 | B | An early form of [the fix below](#a-wait-that-outlived-its-stall) | 11 s | **46 s** | Scanned at 175 s; **not live at 190** |
| 3 | B | Trial: newcomers heed neither echoes nor late nodes | 17 s | 2.9 s | **Live at 186 s** |
| 4 | C | `794c3346`, which has that fix | 26 s | **11.1 s** | **91% scanned at 190 s** |
| 5 | C | Trial: slots are lent for 1 s, late nodes are not heeded, and a snapshot that gets under 1 MiB/s for 5 s moves to a ready heir, idle or not | 104 s | **17.6 s** | **Not live at 190 s** |

With default flags that is worse than the 3.0 s and 187 s of the build with one copy. That build was not run on these machines, so the difference may be theirs.
Neither trial was committed. The first takes away what protects established streams on a full link, and the second did not pass either. Its three changes were not measured apart.

#### What ran out

**The packet handling of the slowest machine.** The median puller used about 2 of its 8 cores. Its profile is flat: feeds are 25%, Go's scheduler 11%, live legs 10%, gRPC's writes 8% and statuses 6%.
It sent 85 to 105 MB/s in 14,000 to 20,000 packets a second, which took its machine's tunnel 0.55 to 0.7 of a core. So a machine that loses a third of its speed has nothing to spare.
In every run the host withheld 2 to 3 cores from some puller, which used 2.5 to 4.3. That machine sent 160 to 390 segments again each second, where the median sent under 35.
With tenfold's 32 pullers each would carry 1.5 times the bytes from twice the nodes, so even the median tunnel would be near a whole core.

One slow machine then sets everyone's pace, in four ways:

| How | Evidence |
|---|---|
| A gateway's stream has one path, and nothing moves it | The worst lag of runs 2, 4 and 5 is a gateway stream's. The median consumer machine's worst stream was mostly under 1 s behind. Which hop was short was not traced |
| A throttled puller keeps its snapshot until its heir has nothing left to read | In run 2, 98% of the rows were read by about 150 s, and the rest took until 175 s. At 160 s, 82 of 1,800 slots were in use |
| A snapshot that has moved, or whose puller has restarted, may lack its log | Reading two minutes of one slice's changes from the store took 36 to 91 s, and can begin only after the slice's last page |
| One late node stops all newcomers of each puller that hears it late | In run 1 three store machines lost 3 cores or more. The scan stood at 3% from 25 to 45 s. In the cold start, 17 pullers had given up their second copies within 4 s |

Even without them the margin is thin. 2.25 million pages of 81.6 ms in 1,800 slots take 102 s, of the 160 allowed. A slot is also held for a round trip, which under load was 18 ms at the one puller that was looked at, where its shortest was 1.3.
Every third or fourth page it makes another trip, to its home. That is about 105 ms a page, or 131 s. The best stretches scanned 0.75 to 0.85% a second, which agrees. So 29 s are left for the power cut, the slowest puller and the last slices' changes.

The design that would reach it was not built. Any puller would read any slice's pages while the owner keeps its changes, so a snapshot would go at the mean speed and need no history. Only reads that share a late node's path would give way to it.
Gateway consumers would need [a gateway beside them](gateway.md).

#### A wait that outlived its stall

In run 1, up to 390,000 first registrations were queued again and again, mostly with no change of layout and no puller lost. We first blamed recuts, but the log had only one. That leaves legs which moved to heirs with no copy.
Such a move must wait 0.4 or 1 s, to be sure that the owner is cut off. But a stall ends without a probe, so the start of that wait was kept, and the leg's next stall could move it at once. Among 300 nodes one often stalls.

The wait now begins anew after any progress, and `TestBriefCutOffsDoNotAddUpToAMove` holds that. After time 0, no later run had over 10,000 queued at a sample. They had other machines too, so the fix's own gain is not known.
In runs 4 and 5, 68 and 79 legs still left a puller that had lost a node for an heir that was not ready.

## From 2 pullers to 16

Each puller had a 2-core machine, tunnel included. This is `scale-out.yaml`, with lag p99 from 30 to 60 s, bound 1 s.

| Commit | Pullers | Passed | Failed |
|---|---|---|---|
| 2e0ded1 | 2, a fast pair | 250,000/s (0.60 s) | 300,000/s (6.3 s) |
| 2e0ded1 | 2, a slow pair | 200,000/s (0.83 s) | 225,000/s (1.8 s) |
| 2e0ded1 | 16 | 1,400,000/s (0.88 s) | 1,600,000/s (1.9 s); 1,800,000/s (1.6 and 6.6 s); 2,000,000/s (3.4 s) |
| 8f075b7 | 2, in eight pairs | 150,000/s (0.59 s); 175,000/s (0.31 s); 200,000/s on two pairs (0.33 and 0.54 s) | 200,000/s on three (1.1 to 5.3 s); 225,000/s on two (1.03 and 3.3 s); 250,000/s on six (2.0 to 3.9 s); 300,000/s on two (1.5 and 3.7 s) |
| 8f075b7 | 2, the best pair | | 250,000/s (0.54 s), for 7.6 s in the first 30 s, where the bound is 5 |
| 8f075b7 | 13 | | 1,000,000/s and 1,100,000/s (0.46 and 0.52 s), for 5.8 and 5.6 s in the first 30 s |
| 8f075b7 | 16 | 1,300,000/s (0.46 s); 1,450,000/s (0.53 s) | 1,600,000/s (2.9 s) |

On 2e0ded1 that is 5.6 times the fast pair and 7.0 times the slow one, against a goal of 6.4. An earlier form of the scenario, which measured from 5 s after a cold start,
let the fast pair pass 300,000/s; against that it is 4.7. Those runs did not judge the first 30 s, as the scenario now does.

On 8f075b7 it is 7.25 times the best rate at which a pair passed every check, and 5.8 times the best that a pair sustained. The noise is larger than that difference:
one pair had 1.5 s at 300,000/s and 5.3 s at 200,000/s, and the hosts took up to 0.4 of a machine's two cores. The backlog of the first 30 s is still unexplained.

### With uneven traffic

This is the same with `--set writes.0.zipf_s=0.9`, on one set of sixteen machines. Each figure is one run, and the lag is the p99 from 30 to 60 s.

| Commit | Pullers | Passed | Failed |
|---|---|---|---|
| `35cf7f1` | 2, four pairs at 200,000/s | Two (0.39 and 0.40 s) | Two (0.57 and 0.94 s), for 7 and 10 s in the first 30 s |
| `35cf7f1` | The same pairs at 225,000/s | One (0.36 s) | One at 1.3 s; one for 12 s in the first 30 s and for the scan cap; one at 20 s |
| `55e7842` | The same pairs at 250,000/s | | All (1.7 to 14 s) |
| `35cf7f1` | 16 | 1,300,000/s (0.79 s) | 1,500,000/s (16 s) |
| `55e7842` | 16 | | 1,600,000/s (5.0 s) |

That is **5.8 times** the best pair, and 6.5 times the rate that all four sustained, against a goal of 6.8. Nothing between 1.3 and 1.5 million was tried.
`55e7842` recut too eagerly in a cold start, which counts against its rows. With 48 nodes no feed is paced, so little here has changed.
A puller used 0.6 of its machine's two cores. The machine's own handling of the network took about one, and the host withheld up to 0.3. Sixteen go at the pace of their slowest.

### With one copy of each shard

This is `1766e22` with the same uneven traffic, on another set of sixteen machines. Sixteen pullers had ten 4-core machines for the store and eight of two cores for the consumers. Each pair had two of each.

| Pullers | Changes a second | Lag p99 in the first 30 s; the bound is 5 | From 30 to 60 s; the bound is 1 |
|---|---|---|---|
| 2, four pairs | 275,000 | 0.29 to 0.51 s | 0.32 to 0.74 s |
| | 375,000 | 0.41 to 1.2 s | 0.36 to 0.79 s |
| | 475,000 | 1.2 to **9.4 s** | **6.2 to 18 s** |
| 16 | 1,500,000 | 0.96 s | 0.55 s |
| | 2,000,000 | 3.0 s | 0.71 s |
| | 2,200,000 | **5.2 s** | 0.96 s |
| | 2,400,000 | 3.5 s | **2.6 s** |

Both ends gained: a pair from 225,000 to 375,000, and sixteen from 1.3 to 2 million. That is **5.3 times**, where the goal is 6.8. A pair may bear up to 475,000, which would make it less.
At 2.2 million the pullers' machines were 70 to 96% busy, and the store's and the consumers' at most 54%. The pullers' own processes used about 0.55 of a core each: the rest is the machines' handling of the network, and the busiest machine sets the pace.

### With ticks and second copies

**The question.** Do sixteen pullers now carry seven times what two do? The limit was each machine's own handling of the network, which processes on one machine do not have. The machines and the method are those of the last section.

**They do not.** This is `794c3346` with default flags, printing each move of a leg. Each figure is one run, or one of each pair. Every row was right.

| Pullers | Changes a second | Lag p99 in the first 30 s; the bound is 5 | From 30 to 60 s; the bound is 1 | Times that second copies were given up |
|---|---|---|---|---|
| 2, four pairs | 300,000 | 2.5 to **5.3 s** | 0.36 to **1.4 s**. One pair passed both | 9 |
| | 375,000 | **8.1 to 16 s** | 0.38 s, and **16 to 21 s** | 9 |
| | 450,000 | **9.2 to 16 s** | **15 to 32 s** | 8 |
| 16 | 1,600,000 | 1.4 s | 0.76 s | 0 |
| | 2,000,000 | 3.0 s | **2.0 s** | 4 |
| | 2,400,000 | **8.5 s** | **1.01 s** | 15 |
| | 2,800,000 | **27 s** | **56 s** | 16 |

That is again **5.3 times** the best pair, at rates a fifth lower on both ends. The steps are a quarter apart and the machines are others, so neither figure is exact.
At the rates that passed, a puller used 0.5 of a core, and its machine 1.3 to 1.45 of its two. The host withheld up to 0.35.

Second copies are the likely cost. They double what comes in, and a puller gives them up only once it is behind: sixteen were fresher at 2.4 million, where nearly all had, than at 2 million. `--hot-standby=no` was not run.

These runs and those of five times Larkspur took 260 core-hours.
