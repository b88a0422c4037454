# When a check fails: the product, or the check?

A failing fault test is mended in the product. A check is replaced only if it is wrong, and then by one as strict.
This page holds the failures that had been put down to the check or the store, and a second look at the checks that were changed.

All runs shared a 32-core machine. "Calm" means that processes waited for a core under 15% of the time; "busy", 40 to 65%.

## Snapshots that were late after faults

The campaign's seeds 75, 80 and 125 were not fresh 30 s after their last fault. We had written that the check asks for more than
the store can give. To find out, a copy of the store logged every use of a slot: who asked, for what, and when it began and ended.

In each seed one node ends up leading nearly all the unread shards. It has three slots, so 84 slot-seconds while the faults last and 90 after them.
This is that node on `3ce414c`, on a busy machine, in slot-seconds:

| Seed | During the faults: new pages | Pages read again | Registrations | Idle | After them: new pages | Pages read again | Fresh after |
|---|---|---|---|---|---|---|---|
| 75 | 37 | 8 | 10 | 29 | 85 | 9 | 33.5 s |
| 80 | 41 | 5 | 10 | 28 | 101, unfinished | 8 | Over 38 s |
| 125 | 44 | 1 | 10 | 29 | 90 | 0 | 31.2 s |

So the pile-up is real, and after the faults the slots were full. But before that a third of their time was idle, and the seeds missed by less.
**The check was right, and stays as it was.** What was wasted:

| Waste | Size | Fix |
|---|---|---|
| A page was thrown away if the safepoint could not be read after it | Most of 185 pages in seed 75, and of 133 in seed 80 | The page waits for the placement server |
| A puller cut off from a node never gave a slot back, and by turns soon held all three | 5 s of the whole node in seed 80 | A slot goes to the puller that holds the fewest |
| That did not help when it was cut off in the midst of registering, and held most of them already | The same 5 s | It probes the node, and its slots are lent again if only it gets no answer |
| A dead puller's slots waited out a lease | About 1 s a death | Half of that, once its stream has broken |

Seconds until fresh, bound 30, on a calm machine:

| Build | Seed 75 | Seed 80 | Seed 125 |
|---|---|---|---|
| `24d8cf1`: the first two fixes (how calm was not recorded) | 23.1 | **32.8** | 27.8 |
| `d3ece95`: and the probe, four runs | 20.5, 22.2, 26.3, 27.7 | 28.2, 28.4, 28.7, **30.2** | 24.6, 25.0, 25.6, 25.9 |

Seed 80 has little to spare. Most of the idle time that is left is the second that it takes to notice each fault.
On a busy machine all three still miss, often without finishing, since every handover of a slot then waits for a core.
Runs side by side on two crowded cores read 6 to 8% fewer pages than with the old leases, and missed either way.
On one core, seed 125 read 180 pages against 142, and seed 80 only 22 against 150; there the old leases passed the cap.

We then judged that scanning one slice at a time on each puller did not need changing. That was wrong.

### A second look

The whole campaign on `8f075b7` missed seeds 75 and 80 again. This time the pullers also logged, ten times a second, what waited and who held each slot.

| Waste | Size in seed 80 | Fix |
|---|---|---|
| A slice that waited for one silent node kept the puller's next from starting | 4 s of a healthy node | The next starts early, and falls due later |
| Pages queued for a silent node got no slot, so no error told them of its failover | Part of the same | A sample of their routes is polled |
| A probe whose connection timed out counted as an answer, so a cut-off puller was lent every slot again | 3.4 s of the node | Only a prompt refusal counts |
| One puller's registrations held two or three slots and used about one. Cut off, it idled them all | 1.4 s of the node, twice | They get half, and pages keep one among any recoveries |
| The replay after the last page was paced, though small | 1.2 s | Its first 4 MiB are not |

Seconds until fresh, bound 30. The three seeds ran at once on four cores, which is more crowded than the campaign, with the logging on. Each row includes those above it.

| Build | Seed 75 | Seed 80 | Seed 125 |
|---|---|---|---|
| `88de958`, two runs | **Over 38**, both | **36.2**, **over 38** | **31.3**, **35.5** |
| The probe, the polled routes, and standbys leaving the odd slot. By mistake only gateways had the early start | **37.2** | **36.7** | **31.7** |
| The early start, and a slot for pages among recoveries | 28.0 | **33.0** | 28.4 |
| The unpaced replay | 21.7 | 29.6; alone, 27.3 | 26.6 |
| A grant that lasts for several registrations (`710115b`) | 20.3 | **30.9** | 25.7 |
| Half of the slots for one puller's registrations | 20.3 | 28.9 | 25.5 |
| `2996211`, with no further change to slots | 19.1 | 26.0; beside seeds 13 and 14, 29.8 | 22.8 |
| `7098004`, on a slower machine | 29.4 | **32.8**; beside two other seeds, **35.2** and **33.6** | 28.4 |

The last row looked like a regression, but the unchanged store needed 20 to 22 s of CPU where it had needed 13. So seed 80 was played on both builds at once,
three times, while the store needed 24 s: 28.0, **30.8** and **31.7** on `2996211`, and **30.4**, **31.2** and 29.9 on `7098004`.

Seeds 1 to 12 took 7.7 s on average on `88de958` and 4.0 s on `2996211`, and none took longer. Every run held the scan cap.

**Seed 80 has little to spare, and still misses on a slow or crowded machine.** In its best run the one node worked for 77 of its 84 slot-seconds during the faults and for 99% of them afterwards,
so that node's idle time cost under 3 s. Runs differ by whether the paused puller is a node's home, or holds one slot there or two. What is left:

| Option | Would save, by estimate | Why not |
|---|---|---|
| Lend a paused puller's share, or a cut-off one's slots, sooner | 1 to 3 s | A puller that is merely slow would break the cap |
| Keep a slot for the next page without asking the home | Under 1 s | Handovers cost only 1 to 2.5% |
| Make a later snapshot's page from an earlier one's and the changes between | Up to a third of the pages | The two would have to reach each shard together |

## The history check's slow seeds

All have two slots a node, and a page takes 21 ms. Faults leave the shards on one or two nodes, and splits make up to twice as many.
The floor is the time that the busiest node's two slots need for what was read after the faults, less any snapshot that was outlived. Runs had four cores.

| Seed and shards | Fresh after, before | Now | Floor | Slots in use, of 2 | Where the rest went |
|---|---|---|---|---|---|
| 70024, 240 | 51 s; 93 s with two runs at once | 58 s; 73 s with two at once, on an earlier build | 34 s | 1.7 | Snapshots that were outlived |
| 80034, 600 | Not in 111 s | 63 s | 45 s | 1.6 | The same |
| 80104, 600 | 87 s | 102 s, with two at once | 34 s | 1.5 | The same, over half of all pages |
| 80076, 600 | 45 s | 60 s, with two at once | 37 s | 1.2 | Handovers that waited for a core |
| 60018, 3,000 | Broke `delivered` | Passes, with its last page after 180 s. **With two at once it broke `delivered` again** | 154 s | 1.7; with two at once, 1.2 | The same |
| 100, 240 | Not in 111 s | Not in 107 s | Not found | 0.7 to 1.2 | See below |

The first figures of the second column come from a different load, ten runs on 32 cores. So only seed 70024 shows a gain like for like.

`--seed 20214 --fault-gap 500ms` was fresh after 21 s.

**No order of tasks makes the first five fresh in 30 s.** Seed 60018 reads 21,900 pages, and its floor alone is most of the check's four minutes.
With 12 s of history it is worse than the floor says. In seed 70024 a snapshot needs 4.9 s, and those that wait are outlived and sought again together.
So at most two finish in every 12 s, and whatever the third reads is lost, though nothing else could have used those slots.

**Seed 100 is not explained by its slots.** They are always lent, but the store works for only half of that time. Its 24 writers and 24 subscriptions
kept the four cores 80 to 90% busy, and probes went unanswered with no fault in force. We take it for a lack of processors, and did not show that.
Letting history reads keep a grant, as registrations do, changed nothing: not fresh in 112 s.

## The scan cap under starvation

A peer that was silent for a second was taken for dead. Starved pullers therefore each became the home of every node, and each lent the whole cap.
A puller that woke also used the grants that had waited in its socket.

| Option | Why not, or why |
|---|---|
| A longer lease | Every frozen home would idle its nodes for that long. Not built |
| A lease that grows with the delays seen | The first stall still breaks the cap, and one pause slows the next failover. Not built |
| Keep the short lease, but lend only the share of the pullers that are heard | Failover is as quick, and the shares of all homes add up to the cap. Chosen |

The price is a third of the slots, with three pullers, while one is frozen. [scheduler.md](../docs/internals/scheduler.md#slots-across-pullers) has the rules.

`small.yaml` with a longer scan, where 4 pages and 7 tasks are allowed on a node. The lab was not told of the stalls, so it excused nothing:

| The pullers | Before | After |
|---|---|---|
| Stopped at random, for 0.6 s on average | 8 pages; 1,727 read | 4 pages and 7 tasks in two runs; 1,061 and 1,696 read |
| At the lowest priority on one core, beside 3 and 8 busy loops | 12 tasks in both; 73 and 23 pages read | 7 tasks in both; 10 and 8 read |

Frozen nodes were a second cause. The first puller to give one up freed slots whose requests the node had yet to see, and others sent more.
`paused-nodes.yaml` showed 8 tasks of 6 in one run of two, and held in two with the probe. The 13 of 9 in the ten-minute runs may have been this; those were not traced.

A third showed on separate machines, as 7 pages of 6 with no lease lapsed. We inferred, and did not reproduce, that a page was cancelled and its slot
freed before the cancellation had crossed a saturated link. An unwanted page is now left to finish.

## Snapshots that outlast history

The history check's seed 20214 with `--fault-gap 500ms` was said never to end. It does, after both of its two-minute waits, and breaks `delivered`.
Six snapshots took turns on a store that keeps 12 s of history. All were outlived, sought again and outlived again, twenty times over.

Served one at a time they fit, so the product was at fault. Now a puller that sees a snapshot outlived serves them one by one for a while.
The order is fixed: oldest first would give each the slots just before it is outlived. Side by side, the seed failed without that and was fresh in 21 s with it.
At first they shared one lane and were ordered by made-up due times, which needed an exception at each node's home. Now they keep their lanes, and the scheduler gives their turns to the lowest.

## Checks that had been changed

| Change | Verdict | Now |
|---|---|---|
| `many-rows` and `wide-rows` measure from 5 s (`076d891`) | Right. Time 0 only means a lag under 5 s, the goal is a sustained rate, and the window kept its length. But it left 5 s unjudged | Those are held to 5 s |
| `scale-out` starts at a low rate, and measures from 30 s (`e5a8713`, `2e0ded1`) | Softened. A backlog of up to 25 s went unjudged, and its cause was a guess. The same two pullers passed 300,000 changes a second before and 250,000 after, which raised the ratio from 4.7 to 5.6 | The first 30 s are held to 5 s, and the old window is reported. A ratio should use the best rate that the two have shown |
| The campaign's writes were cut by 60%, and its pullers to one core (`c96001c`) | Softened. The machine was overloaded, and fewer seeds at once was the cure | Restored |
| The history check let a replaced session see `Opened` (`3870211`) | Softened. It hid the stale cache that later served such a session rows | Allowed only while a fault keeps some puller from etcd, which is the documented exception |
| The layout test asks for even owners in a quarter of the keys, and not standbys | The first claim was wrong: standbys rotate on purpose. But nothing took its place | It asserts the 1.5 times the mean that the rotation gives |
| Short scenarios got four cores each, after they passed the scan cap (`42b801f`) | Softened. The cap is a promise at any speed | Restored. Four at once on four busy cores passed all ten |
| `history-gone` is played alone (`ea667f8`) | Right. Its consumer must be back within ten seconds, and the error that it got was true | Unchanged |

## A stop taken for a fault

On separate machines the lab counts any time in which a puller does not answer as a fault, since it cannot see a power loss. In one run of `larkspur-chaos.yaml` a puller's machine
finished half a second before the last probe. That became the last fault, at 600.5 s, after which there was no sample: all 31 subscriptions failed `fresh_after_faults` with a lag of 0.2 s.
None had been over 5 s since 541 s, and the true last fault ended at 553 s.

No outage now begins after the timeline (`1a65ff2`). That is stricter, as one fewer thing can restart the 30 s.

## Clauses that nothing checked

| Clause | Check | Found |
|---|---|---|
| Time spent waiting for the consumer is reported | `consumer_wait`, in `scan-status.yaml` | It fell from 9.7 s to 0 when a slice finished. Now within 1.1 s of the truth, though a reconnection still forgets it |
| A scan's estimate | `scan_estimate`, in the same | Within 0.5 s of 18 for an undisturbed scan. After the consumer's pause it was 0.1, 10.9 and 9.6 s off in three runs, as one pause made the consumer look slow. Only recent sends count now: 0.1 to 0.2 s |
| The cap and silent stalls among random faults | The campaign judges `scan_cap` and `no_silent_stall` | Seeds 4 to 43 held both on a busy machine. Four of them missed freshness there |
| `OUT_OF_RANGE` is true | The history check reads the safepoint after each | No false one, in a run that was told so 206 times |
| `ABORTED` after a retried seek | It is excused only if the generations show that the seek can have taken effect twice | Nothing |

The campaign still leaves out `task_wait`: a 68 s run cannot break a bound of ten minutes, and its freshness check is the stricter.

## The longest excess lag

`store/tikv-rounds.yaml` failed its check of the longest excess lag in 4 runs of 32, each time at 6.0 s, and most runs that passed gave 1.0 s. Those are the lengths of a round.
The store's lag falls as a node publishes, and the consumer's about 20 ms later, so a sample between the two counts the whole round. In 24 more runs the maximum was 6 s in four, and p99 was 0.02 s in all.
The check is now on p99, which forgives three samples. A puller that misses a round is behind for ten or more.

That was softer than it had to be. The scenario now also judges `sustained`, the highest value that two samples in a row reach. It forgives a round in transit, and no delay of 100 ms or more.

`feed.TestSimulation` had likewise come to allow any commit without a prewrite on its low-memory seeds. It now excuses one only if that very lock came late, and its own shard was shedding while it was open. 300 seeds pass.
The stand-in's raw reads, which took no scan slot and so escaped `scan_cap`, now take one.

## Pipelined transactions among faults

`store/pipelined-in-faults.yaml` delivered a wrong value in 3 runs of 17. The stand-in could miss a flush; with that mended, 1 run of 20 did.
A heartbeat could then still settle which flush came last (`03c8417`). Since that fix, 23 runs have been right, seed 191 among them.

That was weak evidence, and there were two more wrong answers. See [pipelined.md](pipelined.md).

## Sinks in the history check

Read afresh, the manual made one large set of promises that the check left out: those of sinks. The `sinks` extra now judges a webhook, Kafka and files by what their readers hold.
Besides the faults planted in records, three were planted in real pullers:

| Planted | Result |
|---|---|
| A sink writes no `clear` | Caught in all three destinations |
| It drops the transactions of one timestamp in 101, or in 1,009 | Caught in all three. One of the two runs with 1,009 passed; we did not count whether it had dropped any |
| It acknowledges before it flushes | **Missed**, in its one run. That shows only if its process dies between the two |

The extra had two faults of its own at first. Its webhook refused the trial request of a create, and it took a sink's present position for the one whose history had gone.

## The readers' rule, PostgreSQL and an upgrade

The check used to apply a sink's deliveries in order, and to drop what the old manual told a webhook to drop. It never changed a sink's keys or parts, which is where wrong copies were then found by others.
It now plays a reader who follows the rule to the letter, and drops nothing.

The API does not tell an operator the epoch. We could have read it from a peek, but then the product would vouch for itself. So the check takes a store timestamp before and after each call,
and an epoch must lie between two of them. That also tells which keys and parts a delivery must have, however late it comes.

A reader who keeps the highest version ends the same in any order, so shuffling the record proves little by itself. What can go wrong is the versions, and that shows at the watermarks in between,
and when a request lands that the sink had given up. The webhook therefore refuses some requests and takes them in up to 20 s later. Clears are rare, so five in eight of them meet trouble.

Seven faults were planted in real pullers, and each was run once, for 20 s:

| Planted | Broke |
|---|---|
| A part keeps its first epoch through changes in place | `genuine`, `replica` and `complete`, in Kafka |
| A clear has a `before_ts` far in the future | `replica`, in the webhook, Kafka and files |
| No clear is written | `replica` in the webhook, and `table` |
| Kafka gets a clear's notice, but not its deletes | `replica`, in Kafka |
| A batch has a watermark while its snapshot loads | `bank`, `table`, and `replica` in files |
| A batch's watermark is 20 ms too low | `table`. The bank still adds up, so a total alone would have missed it |
| A batch drops some keys of one transaction in 101 | `bank`, `table`, and `complete` and `replica` in files |

It found three faults of the product:

| Found | How | Outcome |
|---|---|---|
| During a rolling upgrade, plain gRPC streams ended with `OUT_OF_RANGE` for "history at 0". Nothing was lost, but the manual then tells users to rebuild their copy | The first run of `--upgrade-from`, seed 31001: 30 streams | It shows on `448c6ea`, and no longer on `84e3123`, which changed the call for another reason. We infer that an old puller took a new one's request to start at 0 |
| After the import of an export that was older than a change of keys, a table had a watermark and lacked rows, and a topic kept keys that were not followed | A trial workload, seed 32001 | Since `5a90cd0` such an import scans the rows again, and the workload is part of the `sinks` and `postgres` extras |
| Export, change the parts, delete and import; then export, delete and import again at once. A file sink stops and asks for a seek, although the first import's scan is still owed. Nothing is lost | Seed 32100, with imports made six times as frequent | The second import made the sink overlook the first one's scan. Mended in `469db3c` |

The check had faults of its own, too:

| Fault | Now |
|---|---|
| A change of parts that got no answer took effect twice, and the first division gave the parts keys that nobody was told (seed 30023) | For that one epoch a key may be any part's. Its changes are still owed at the next epoch's watermarks |
| It took a change that was refused for lack of room, or while PostgreSQL was down, for a failure (30024, 30012) | It waits for room. A refusal is accepted only if the database was down during the call |
| It wanted the notice of a Kafka clear in the same epoch as its deletes. An import came between the two, and the next epoch cleared and sent those keys again (30211) | The notice may come in a later epoch. Every copy was right in that run, and they are compared as before |
| A delete with the timestamp 0 passed for a commit | Found by a planted fault, and mended |

These ran with `--extras all` on a crowded machine, on several builds as the product changed, and half of them with half the usual subscriptions:

| Run | Result |
|---|---|
| 48 seeds, three of them with faults of up to 25 s | 45 pass. The others are 30023, 30024 and 30211, above. The slowest was fresh after 73 s |
| 7 seeds with pullers built with `-race`, and a lighter load | All pass, with no race. Two with 64 MiB were fresh only after 68 s and 103 s |
| 9 upgrades from `c298870`, on builds since `84e3123`; four of them with only the `sinks` extra | All pass |

### Rules that were replaced

| Was | Why it was wrong | Is |
|---|---|---|
| A delete ends every stream, which seed 9209 broke | **The manual was wrong.** A peek has no session to end, and an import keeps the positions of the exported generation valid. The Go client reconnects by itself, so it can read on, and its rows are right. To refuse it, fairfeed would have to void a valid position | A peek may go on only if its own generation is restored. It must get `Opened` again, every row is judged, and it must reach the last write |
| A stream opens exactly at its position | After keys are added with no scan, a stream that heard of it late goes back for their changes | It could go back as far as such a change, until the product [stopped doing so](checks-reviewed.md). A copy must have every change that was committed after the call returned, which nothing checked before |
| A confirmed acknowledgement is never undone | A later session's first one now replaces it, so that a copy can be restored from a backup | Only an acknowledgement that a later session really sent can lower the position |
| Files list a change once in a generation | That was checked only through rescans, and a change of parts or an import may write changes again | Once, through rescans as before |

## The last round

Every run had an 8-core machine, shared by two seeds of the history check or four of a campaign. Rounds on earlier builds found these:

| Found | By | Whose fault | Now |
|---|---|---|---|
| A rolling stream ended with `OUT_OF_RANGE`, though the log had taken it 11 s past the safepoint | History seeds 7019 and 7029 | The product's | Mended in `e967bac` |
| Keys that were added for their changes only were scanned | History seed 7010 | The product's | Mended in `24fb5ad` |
| A true claim of overload failed, since another clause named a silent puller | The overload campaign's 1025 and 1033 | The judge's | Each clause is judged by itself, so a false claim cannot borrow an address either |
| Resident memory doubled, since the log's spare blocks outlived the collection that follows a backlog | The soak | The product's | [Only partly mended](#the-soak) |
| With `--heavy-bytes 262144`, a flapping consumer of 64 MiB pullers never caught up | History seeds 7222 and 7228, of ten | A known limit | Unchanged |

These ran on `92e84f1`, unless they say otherwise. No run lost a row or gave a wrong one.

| Run | Result |
|---|---|
| `history --extras all --seeds 9000-9099` | All pass: 462,321 transactions, 28 million rows and 23,714 faults. Five took over 30 s to be fresh, and the slowest 55 s |
| The same, 9200-9223, on `4ba2bf9` | 23 pass. **9209 broke `fenced`** |
| Pullers built with `-race`: history seeds 9100-9109, and the overload campaign's 2201-2212 | No race. The ten pass. Of the twelve, seven fail `retry_rate`, and three of those freshness |
| `campaign scenarios/overload/campaign.yaml --seeds 2001-2200` | **48 pass.** 98 fail only `retry_rate`. In all, 140 fail that, 48 freshness, 21 the drain, 6 `no_silent_stall` and 3 `over_capacity` |
| The same, 2301-2340, on `4ba2bf9` | **11 pass.** 28 fail `retry_rate`, 6 freshness, 2 the drain and 2 `over_capacity` |
| `campaign --seeds 2001-2040` | **29 pass.** 11 fail freshness, 5 of them the drain, and one `no_silent_stall` |
| `campaign --seeds 80` | **Fails** freshness and the drain |
| History seeds 100, 60018 and 90021, as [first played](small-pullers.md#the-seeds-that-were-left-unexplained), with `--extras none` | All pass. 90021 was fresh after 56 s, and the others only once the writers had stopped |
| The same three with the default extras, which about double the subscriptions | **All break `delivered`**, and nothing else |

No check was changed for these failures:

- **`retry_rate`** allows one registration in 5 s behind a transaction. In all 38 cases that we traced, the two came on different streams. History reads have their own, and a restarted puller cannot know of the first.
  So the clause is wrong among random faults, and fails on `49b2120` too. Counting only within a stream would hide a puller that reconnects in a loop, and we found no replacement as strict.
- **Freshness.** In six late seeds we logged every use of a slot. One or two nodes did nearly all the work, and the busiest was 84 to 91% busy from about the last fault to the last page.
  So the store's speed accounts for most of the time, but not all: a seed that misses by a second or two might have passed. Of seeds 1001-1020, 14 were late on `49b2120`, and 9 on `c8a12d1`.
- **False reasons** are the product's. On earlier builds a scan that waited for slots blamed a puller's memory or links. We did not trace the cases that are left.
- **Seed 9209.** A peek's connection reopened within a second of a delete and an import. A peek has no session, and its position was of the imported generation, so it read on, correctly.
  The manual allows such a position, and also says that a delete ends a stream. The manual was [wrong](#rules-that-were-replaced).

### The soak

`flat` was not changed. It counts the warm-up, but what it caught here was real.

| Build | `flat`, bound 1.2 | Peak resident, GiB |
|---|---|---|
| `c8a12d1` | 1.145 | 0.37 |
| `24fb5ad`, which reuses the log's blocks | **1.342** | 0.73 |
| `92e84f1`, on two machines | **1.470** and **1.551** | 0.73 in both |
| The same, counting spare blocks in deciding when to collect, as `fd49b62` does | **1.286** and 1.189 | 0.73 and 0.64 |

**That release did not pass twice running.** Every other check held in all six runs. We took the last change for a cure, since no puller had passed 381 MiB after seven minutes.
But the peaks came back later, so the spares are not the whole cause, or counting them is not enough. `fd49b62` itself was not soaked. [The cause](memory.md#the-log-earned-the-heap-room-to-grow) was found later.

## Whole runs since `f4bab5e9`

| Build | Run | Result |
|---|---|---|
| `4cb15d56` | `.ci/run` | Seed 3 broke `takeover`: [a delete](bugs/delete-revives-displaced-consumer.md) |
| `48125e27` | `.ci/run` | `TestRules` failed, probably at a deadlock that the sink caused, and that is fixed |
| `2e496f3f` | `make test`, at a load of up to 450 | Seven tests of sinks timed out, or outlasted the store's history. [Not traced](leads.md) |
| `4ec2f922` | `make test`, at a load of 200 | Two tests shared a subscription's name, and [two fixes collided](bugs/rescan-in-seek-spoils-pruning.md) |
| `72a07bd8` | `.ci/run`, on 24 busy cores | Passed in 25 minutes |
| `27a604b1` | `.ci/run`, on 32 idle cores | Passed in 23 minutes |
| `7c657011` | The merge's hostile histories, 1,000 seeds | Passed |
| `3d2e2d65` | `make test` five times, at a load of 25 to 130 | The last four passed. In the first, a puller looked for TiDB as of a moment before the test's lock, so the test now starts its pullers later |
| `349c46d5` | `make test`, beside many scripts | [A consumer met another program](bugs/other-program-ends-consumer.md), and a test's process was killed from outside |
| `09e3fa10` | All 251 reproductions from before this release | 248 hold. The others are those of [the frozen HTTP worker](bugs/frozen-http-worker-keeps-its-part.md), [the distant PostgreSQL](bugs/distant-postgres-lags-more.md) and [the old export](bugs/older-export-drops-sink-identity.md) |
| `b93774c0` | `.ci/run`, going on after failures, at a load of up to 160 | One failed, since the README lacked a known issue. It took 31 minutes |
| `34698937` | `make test` five times, at a load of 45 to 160 | All passed |
| The same | History seed 9101, 20 times | All passed |
| The same | Seeds 10002 and 98008, at that load | 10002 broke `delivered`, and its recovery from the loss of etcd ran out of time. 98008 gave no verdict, since placement did not answer in time |
| `253f4449` | `.ci/run` | Passed in 25 minutes |
| The same | Seed 98008, beside that | As 10002: it broke `delivered` for 80 streams, and its recovery ran out of time. Neither had a wrong row, and neither was traced |
| The same | `larkspur`, `pullers-fail` and `larkspur-tables`, with seeds 53301 to 53303, on 32 idle cores | Each kept its promises in one run, with a standing lag p99 of 0.50, 3.6 and 1.7 s. The last missed goals |
| `9ca21462`, with the same code | `go test ./test` twice, on idle cores | **The first failed,** and its output was not kept, so the test and the cause are unknown. The second passed |
| `1ed88b17` | The same, ten times, at a load of 60 to 150 | Four failed, each since [a puller passed 128 MiB](bugs/definitions-pass-small-memory.md). That is probably the failure above |
| `2b3758f1` | The same, 25 times | All passed. That puller peaked at 112 to 124 MiB. One run of a few of its tests, just before, failed with its output lost; 60 starts of the lab then passed |
| `ec55cb94` | `.ci/run`, going on after failures, at a load of up to 130 | None failed. It took 29 minutes |

Seed 3 also broke `delivered` in several runs on overloaded cores.

An independent model-run check of clients' records had 16 runs on `7c657011`, with 255 faults and about 1,100 DDLs. Nine showed nothing wrong, and one led to a loss at the end of a restore, since fixed.
Six failed for what it took for gaps in its checker, not all of which it traced. An alarm about `partial` markers was left unexplained. It did not check the promises of time, of security or of upgrades.

## The last runs

These are of `b854addb`, after which only tests and Markdown changed. They shared one machine, at a load of up to about 100, and none was repeated.

| Run | Result |
|---|---|
| All 251 reproductions from before this release | 248 hold. The others are the same three as on `09e3fa10` |
| 24 files of SQL, compared with two MySQL replicas each | All match |
| `history --extras tables,behind --subscriptions 1 --writers 1 --shards 12 --seeds 54201-54300` | All 100 pass. The slowest was fresh after 21 s |
| 31 scripts of the latest independent tests and their fixes | 25 hold. Five show listed bugs: [two](bugs/restore-and-seek-leave-dropped-table.md) of younger tables, [a hold](bugs/loaded-partition-revives-exclusion.md), [a second stop](bugs/remedy-stops-again-at-unpartitioned-table.md) and [a topic that does not exist yet](bugs/topics-readers-keep-unknown-rows.md). One expects rows where [the stream now stops](bugs/shared-staging-table-narrows-whole-table.md), and gives no verdict |
| An independent model-run check of upgrades from `f4bab5e9`, under load and with every kind of sink | **Four of five rounds pass.** The other had one alarm, 11 s before its first puller was upgraded. A consumer that applies each event at once had crashed just after a `TRUNCATE`, and lacked that table's rows at the watermark from which it resumed. We infer that it was ahead of its position. No later comparison failed |
| An independent model-run check of clients' records: 15 profiles, with two seeds each | **24 of 30 pass.** None had a lost, wrong or leaked row |

That check covers the stream's promises, tables, changes, exports, TLS, tokens and the main sinks. It leaves out timing, upgrades, imports of tables, monitoring and most limits. Its six alarms:

| Runs | Alarm | Cause |
|---|---|---|
| 2 | Streams stopped, and stayed so | [The stop at an exchange through a third table](bugs/shared-staging-table-narrows-whole-table.md), which is newer than the checker. Its random DDL meets that in two runs of four, and it does not apply the remedy |
| 1 | A puller peaked at 133 MiB of 128 | **Not traced.** It had raw keys, slow consumers and 4 MiB of disk. [The known excess](bugs/large-rows-pass-small-memory-limit.md) is for large rows |
| 1 | Fresh only 60 s after the last fault | A successor waited for its predecessor after a puller had left for good, which fits [the known wait](bugs/leases-wait-without-etcd.md) |
| 1 | `OUT_OF_RANGE` | Its consumer had been away for 35 s, with a `--hold-ttl` of 24, so the manual allows it. Why the position was by then 80 s old, after two changes of parts, was not traced |
| 1 | `Batches` told a successor to read its position again | The client does so by design, and the checker does not know that error |

These had 32 idle cores, and kept every promise and derived check. No earlier build ran beside them. [The lost zone](bugs/slow-recovery-from-lost-zone.md) kept its promises in six runs of eight, on builds just before.

| Scenario | Seeds | Standing lag p99, s | Newcomer live, s | Goals missed |
|---|---|---|---|---|
| `larkspur` | 54101, 54104, 54107 | 0.50, 0.50, 0.49 | 119, 118, 118 | None |
| `larkspur-tables` | 54102, 54105, 54108 | 1.69, 1.73, 1.62 | 137, 135, 136 | Lag and going live, in each |
| `pullers-fail` | 54103, 54106, 54109 | 3.44, 3.37, 3.54 | 144, 159, 148 | Going live, in the second |

The last nine independent tests each found a new bug, and many of those were caused by the fixes just before. So more bugs should be expected, above all where rules for columns and rows meet exchanges and renames.

These fixes have had no independent test:

- the store's errors without keys, the smaller share for definitions, and a status request that stops with its caller;
- the scan after a seek to before the rules, and a rule that settles later exchanges;
- a Kafka sink's list of skipped rows at a move, and its deletes before it has first run;
- Spark's names for columns, smaller Parquet files, and the columns of recovered tables;
- slow consumers on real links, and lag under [crowding](crowding.md).

## The main job on the more awkward stand-in

Does the main job keep its promises now that the stand-in has more of TiKV's habits? **It did in six runs of six.** Each was valid, and passed every derived check too.
The two scenarios took turns on an idle machine of 32 AMD EPYC cores, of which the lab had 20, and was at most 83% busy. The seeds were new, and no run was repeated or left out.
No earlier build ran beside them. After these runs came changes to how a puller reckons its backlog in a burst, to sinks and to rules for tables.

| Scenario | Seed | Withheld by the host | Lag p99 in the scan, s | Longest lag, s | Live, over the floor | Cold start, s | Feeds opened | Pullers' CPU, s | Goals missed |
|---|---|---|---|---|---|---|---|---|---|
| `pullers-fail` | 88401 | 3.5% | 4.04 | **5.05** | 1.33 | 10.5 | 370 | 1,114 | The longest lag, and Go consumers' p99 of **3.67 s** |
| | 88403 | 0.9% | 3.71 | 4.66 | 1.29 | 10.0 | 377 | 1,044 | None. Go consumers' p99 was 2.40 s |
| | 88405 | 0.04% | 3.84 | 4.83 | 1.28 | 9.7 | 397 | 986 | None. Go consumers' p99 was 2.21 s |
| `larkspur-tables` | 88402 | 0.2% | **1.76** | 2.70 | **1.24** | 6.2 | 1,188 | 1,019 | Lag, going live, and row latency of **1.12 s** |
| | 88404 | 0.9% | **1.65** | 2.06 | **1.24** | 6.6 | 1,208 | 1,044 | The same, with **1.12 s** |
| | 88406 | 0.2% | **1.81** | 2.36 | **1.22** | 7.1 | 1,201 | 1,017 | The same, with **1.13 s** |

`ef3b092d` had been run three times each, on other machines and seeds, and with its own lab:

| Scenario | Lag p99 in the scan, s | Live, over the floor | Also |
|---|---|---|---|
| `pullers-fail` | 3.8, 4.0, 3.8 | 1.44, 1.37, 1.33 | Go consumers' p99 was 1.6, 1.9 and 1.7 s. It opened 56,273, 56,267 and 409 feeds |
| `larkspur-tables` | 1.72, 1.72, 1.83 | 1.24, 1.25, 1.25 | Row latency was 1.11 to 1.16 s, and the pullers took 968 to 977 s. Three more runs, on a busy host, had all failed |

So the promised lag is as it was, and no run opened feeds by the thousand while pullers failed.
**Two figures are worse, and neither was traced.** With failing pullers, Go consumers' p99 is higher in every run, even on the quiet host. On tables, the pullers take about 5% more CPU.
The product, the stand-in and the division of the cores have all changed, so these runs cannot say which is the cause.

## Whole runs after the allow-list

Each went on after failures, on 32 cores that other work kept at a load of up to 230.

| Run | Result |
|---|---|
| `.ci/run`, first | Eight tests or cases failed on expectations that the new rules had changed, two of them on PostgreSQL's delete trigger. One puller reset its connection, and its log was lost. Fifteen reruns passed |
| Second, cut short | A restore in one transaction still tripped that trigger, which was the product's fault. One test lacked a flag, one had a race, and one lab node got a `SIGTERM` from an unknown sender. The test of replicas through faults was still waiting for the SQL front after six minutes, where it takes three |
| Third | One case failed, on [a stop that is now listed](bugs/unfollowed-rename-stops-stream.md). `test/tables` then passed whole |
| The reproductions of guesses, defaults, leaks and a real TiKV | 24 of 24 hold, unpatched |
| The model of withholding, with its stricter oracle | 100,000 histories pass, in 14 minutes |
| A rolling upgrade of three pullers from `ef3b092d`, once, under a light load | PostgreSQL and MySQL replicas and two real topics equalled the source. Nothing withheld reached those, files, a consumer or an imported export |

## Whole runs after the work on overload

Each is one run of `215f9ba2`, with default flags and a new seed, on 32 EPYC cores whose host withheld about 0.1% or less. The pullers had cores of their own. No row was wrong.

| Scenario | Seed | Cold start, s | The check of lag p99, s | Live, over the floor | Pullers' CPU, s | Also |
|---|---|---|---|---|---|---|
| `larkspur-tables` | 61020 | 6.6 | 1.42 | 1.21 | 1,000 | Its promises hold. Rows' p99 is 0.80 s |
| `threefold` | 61021 | 20.7 | **5.6** | **1.79** | 1,910 | Lag reached 8.5 s in the first 20 s, and then stayed under 2.6. The newcomer was not live by 170 s, nor drained. Second copies were given up |
| `million-changes` | 61022 | 6.5 | 10.3 | 1.59 | 1,400 | **Invalid:** the lab was 98% busy, with consumers at 13.5 cores and nodes at 5. It recovered unaided. The newcomer stalled for 14 s with no true reason |
| `pullers-fail-tables` | 61023 | 11.9 | 3.31 | **2.09** | 1,440 | The newcomer was not live by 190 s, nor drained. **687,000 feeds were opened,** which was not traced |

These ran four side by side, on eight cores each:

| Scenario | Seeds | Passed | Longest lag, s | Cold start, s |
|---|---|---|---|---|
| `burst-then-collapse` | 61000 to 61003 | 4 of 4 | 5.8, 4.5, 8.1, 5.7 | 11, 10, 10, 10 |
| `start-never-ends` | 61010 to 61013 | 3 of 4 | 5.1, 5.9, 5.9 | 41, 46, 43. The last was stopped at 60 s, with a consumer 6 s behind |

Four earlier runs were only for [profiles](lab-cores-and-checker.md#a-second-try-at-a-million-changes). All were cut short and invalid, with 6 to 16% withheld.
On `db71d80d`, `million-changes` lagged 40 s and rising, and `two-million-shards` had not started in 75 s. On `885c49f9`, it had not in 60 s, nor `threefold` in 50.

### The history check and the campaigns

They played the main branch as it changed, at low priority on a machine with a load of 40 to 220. The last eight ran on `d854f194` on another machine, and all passed.
In all there were 46 seeds of the history check and 30 of the campaigns, many with slow machines and overload. None showed a wrong row of the product's making. These failed:

| Seeds | Failure | Whose |
|---|---|---|
| 42001, 43001, 44011 | A row scanned twice, a change left out of a batch, and a row missing after a move | [The history check's](checks-reviewed.md#later-changes). The third cause is inferred |
| 42012, 44013, 44016 | `delivered`: snapshots outlasted the check's patience | Not settled. 42012 was played again beside the pullers of `db71d80d`. Both passed, and neither was fresh 109 s after the faults |
| 44020 | A puller with a fraction of a core refused a sink, whose broker it could not dial in 8 s | A refusal that loses nothing. The extra `overload` does not yet allow for it |
| 42002 | A start in the past was refused | The new scenario's, whose history was too short |
| 43002 | `over_capacity`: a puller that had only been paused blamed its path from a node | The product's. It was not played again |
| 42013, 44012, 44014 | `fresh_after_faults`, at 34 to 38 s | One node's slots owed the snapshots 34 or 35 s, as [above](#snapshots-that-were-late-after-faults). In the first, a gateway's consumer also stood still for 28 s of the faults, which was not traced |
| 45001 to 45006 | `fresh_after_faults` for newcomers, two of which never drained | At a load of 200. Those two passed at half of that, with and without `order_by_table`, and so did a run beside rivals. Not traced further |

The model of withholding passed its first 100,000 histories on `21f59940`.

## Slow machines, played again

| Run | Result |
|---|---|
| The ten reproductions of slow machines, seed 63201 | Nine hold. One gave no verdict, since another run filled the disk, and held when it was played again |
| Seeds 63202 and 63203, each on a later build | All hold |
| `slow/campaign.yaml`, seed 42013, five times | No wrong row. One was invalid for the full disk, and one passed. Three were fresh only after 31 to 32 s, where a node's slots owed the snapshots 32 s. [Its stall](placement.md#two-seeds) is traced |
| The same with five pullers, seeds 63311 to 63314 | No wrong row. 63313 failed `fresh_after_faults` in that way, with and without the pullers' zones. With the store's zones too, at a load of 100, the other three failed it, at 36 to 48 s, which was not traced |
| Seed 43002 in the three campaigns, and 42013 in those of overload | Four pass. One had [a claim of full CPUs](placement.md#two-seeds) that the lab did not confirm |
| With zones: `overload/campaign-tables.yaml`, seeds 63301 to 63304, and the history check, seeds 63321 to 63324 | All pass |
| `starved-puller.yaml` at a tenth of the size, with six pullers in three zones, at a load of 110 | **Lag p99 30 s.** Every puller was short of CPU from the start, so it says nothing of zones |

## The history check on `d9246e7d`

Of seeds 93001 to 93102, 73 passed and one failed. The time allowed cut off 15, and 13 were never begun. All of those but 93012 had every extra, and such a seed takes up to seven minutes. Only seven with every extra passed, three of them with zones.

| Seed | What it showed |
|---|---|
| 93039 | `errors`: a stream of an imported generation was told that its history was gone. The refused timestamp was 5.5 s below the one that the check says it needed, which the store still had. [The check was wrong](last-check.md#three-open-alarms) |
| 93012 | It had no verdict after 200 s, while its 16 neighbours passed. [It is slow](last-check.md#three-open-alarms) |

## Every reproduction, on `5f0f7990`

They had not been played whole since `b854addb`. Five runs shared 12 cores with other work, at a load of 45 to 370, and took 28 minutes.
**274 of 282 held, and none of the other eight is a regression.** The 24 files of SQL all matched their two MySQL replicas.

| Script | Verdict | Why | Then |
|---|---|---|---|
| `operator/etcd-restore-running` | Broken | The machine had no `etcdutl` | Holds with etcd 3.7.4 |
| `operator/keeper-cut-from-placement` | Broken | It had no `socat` | Holds |
| `load/stalled-reader-keeps-disk-turn` | Broken | The shell had a variable `CORES`, which the script reads | Holds |
| `ddl/add-table-after-rename-loses-rows` | Broken | It needs a rename that drops a table by default, which now stops the stream | Holds with [its patch](reproductions/ddl-add-table-after-rename-loses-rows.patch) |
| `outside/debezium-delete-breaks-its-schema` | Broken | It begins a topic for copies with no snapshot, which is now refused | Holds with [its patch](reproductions/outside-debezium-delete-breaks-its-schema.patch) |
| `replicas/mariadb-reload-deletes-accented-keys` | Shows | The replica has all 900 rows. MySQL 8.4's client gets MariaDB's answers in latin1, so the script's comparison fails | Holds with [its patch](reproductions/replicas-mariadb-reload-deletes-accented-keys.patch) |
| `record/known-frozen-http-worker` | Shows | [Open](bugs/frozen-http-worker-keeps-its-part.md), as in `ef3b092d` | |
| `streams/older-export-drops-sink-identity` | Broken | The import [refuses](bugs/older-export-drops-sink-identity.md) a file that the command of `c298870` saved, as in `ef3b092d` | |

They were played again on `d28306a8`, in the same way and beside `.ci/run`, with three new scripts. **275 of 285 held.** Six of the others are above, all but the two that needed `socat` and no `CORES`.

| Script | Verdict | Why | Played once more |
|---|---|---|---|
| `outlets/rebuilt-topic-keeps-truncated-rows` | Broken | Its broker did not compile, with errors in Go's own library, on a day when the shared build cache was being trimmed | Holds |
| `feed/paused-urgent-snapshot-slows-others` | Broken | A node of the stand-in exited after 0.4 s. **Not traced,** since its log was gone. The rig's ports are random, and may collide | Holds |
| `reports/webhook-keeps-retired-receiver` | Broken | No first row came within 20 s, before the case begins. **Not traced** | Holds, and so do six more runs |
| `tables/exchange-with-a-removed-copy-passes` | Shows | The script was wrong, and has been withdrawn. TiDB would refuse that exchange, and the stand-in moves its rows by plain writes | |

## The rolling upgrade from `ef3b092d`

It was last played before placement, zones, the catalog's split and the sinks' driver, so we expected finds. **It found no fault of the product.** It is now `make test-upgrade`.

Three pullers, a process for sinks and a gateway begin on the release, with tokens and zones. Two databases each have 14 copies: in MySQL, MariaDB and PostgreSQL, three sets of real topics, JSON lines, Parquet, S3,
two webhooks, and Go, plain and gateway consumers. One database withholds a column, rows and tables. Raw keys go to PostgreSQL and two topics. The load is light, at most 400 transactions a second.

The seed orders the restarts, and picks sinks to pause, and to seek before and during the upgrade. DDLs run between all the steps, and one upgraded process is killed while an earlier one is left.
Then Iceberg, OpenSearch and Redis are added, and everything is deleted and imported twice: from a new export, and from the release's.
After each of these five steps every copy is compared with the source, and searched for withheld values. Meanwhile the replicas' accounts must add up under every watermark.

| Run | Result |
|---|---|
| Seven, while the test was being written | Each ended on a fault of the test, such as an `Ack` with no name, or a table that the release holds back. The last had expected the former consumers to outlast the upgrade |
| The eighth | It took `incomplete` for a failure, although three tables did wait for an answer. All 37 copies were right. The test now answers as the status says |
| Seed 1, with no pauses, seeks, kill, tokens or zones | Passes, in 17 minutes at a load of up to 650 |
| Seed 2, with no tokens or zones, three times | SeaweedFS refused its bucket. Then a `create` got no answer from etcd, at a load of 400 and a low priority. The third passes |
| Seed 3, twice | A new bucket had the files of another run. The second passes |
| With a condition that lets withheld rows through | Fails, in all 14 copies |

We first put the refused bucket down to a retry on a busy machine, which was wrong. SeaweedFS calls itself through sockets in `/tmp` that it names after their ports alone, so two runs shared one server. Each now has other ports.

The changelog did not say that upgraded pullers refuse the former Go programs and gateways. The former `consume` exits once the last puller is upgraded, and its successor goes on from its position.

## The reproductions and the upgrade on the last commit

Each commit had one run of everything, on 16 cores that those runs shared, at a load of 100 to 190. The two overlapped for some minutes. `bc63ffc3` is the last that changed the product.

| Commit | Reproductions, as written | Files of SQL that match two replicas | `make test-upgrade`, seed 1 |
|---|---|---|---|
| `5b51f43b` | **279 of 284** | 24 of 24 | Passes, in 341 s |
| `bc63ffc3` | **280 of 285** | 24 of 24 | Passes, in 384 s |

The same five did not hold in both, for [the reasons above](#every-reproduction-on-5f0f7990):

- `ddl/add-table-after-rename-loses-rows`, `outside/debezium-delete-breaks-its-schema` and `replicas/mariadb-reload-deletes-accented-keys`. With their patches, all three hold on `bc63ffc3`.
- `record/known-frozen-http-worker` and `streams/older-export-drops-sink-identity`, which did not hold in `ef3b092d` either.

The scripts of `operator`, `ops`, `outlets`, `outside` and `public` had etcd 3.7.4, and the others 3.4.16.

## After the first fixes of `5f0f7990`

| Check | Build | Result |
|---|---|---|
| The 172 reproductions of sinks, withholding, archives, restores, messages, tools and clients | `03e3aa98` | 170 hold, about twenty by a stop or a refusal. `k16-clear-starts-over-on-empty-disk` shows. `old-puller-ignores-rename-stop` cannot start beside this build, and has a patch in `reproductions/` |
| `larkspur`, seed 1, once | `51533e5f` | All 15 checks. Lag p99 0.50 s, live in 1.07 times the floor, 794 s of CPU |
| `larkspur-tables`, seed 1, once | `51533e5f` | Every promise. Lag p99 1.28 s, live in 1.18 times the floor, 874 s of CPU. The goals for rows' latency and for 1.1 times the floor are missed, as before |
| Each test repeated for 30 s, in 25 packages of the core | `6626adf0` | One of 690 [failed by chance](bugs/reset-test-races-its-reader.md) |
| Each test repeated for 5 s, in the 22 changed packages that simulate time | `51533e5f` | That same one, of 1,049. Half of them ran under 30 times |

`pullers-fail`, `hot-range` and the other reproductions were not played, so what [the new relief](relief-by-rule.md) costs under faults is unknown.

Four testers then spent about twenty minutes each on the fixes, and found 23 bugs. About half were new, and half were older bugs of the kind that had just been mended.
The history check found another, which no unit test had: [an import that skipped a refill](bugs/import-skips-a-consumers-refill.md). It was on the main branch for over an hour, since each author ran only the nearest tests.

The product grew from 130,181 lines to 138,125, of which 1,247 came with the work that had been held back. The plan was to add none.

## After logs came to follow their slices

The full-size runs are one each, on a quiet Xeon of 32 cores. No row was wrong, and each kept every promise.

| Scenario | Build | Lag p99 | Live, over the floor | Pullers' CPU |
|---|---|---|---|---|
| `larkspur`, seed 1 | `8855431d` | 0.50 s | 1.07 | 750 s |
| `larkspur-tables`, seed 1 | `8855431d` | 1.28 s | 1.17 | 807 s |
| `pullers-fail`, seed 5301 | `5279afcc` | 3.18 s in the scan | 1.27 | |
| | `8855431d` | 3.27 s in the scan | 1.28 | 870 s |

Each test of 23 changed packages that simulate time was repeated for 5 s on `0953e880`. One of 1,352 failed, for [a bug of the product](bugs/runs-spoil-shared-history.md). 487 ran under 30 times.

Three testers found 14 bugs in these changes, and none that lost a row of the core stream. Most were new: two leaks of withholding, and three in which a sink deleted or misplaced rows, one of them an operator's backup.
The last fixes of those have had no tester.

The product grew by about 4,600 lines, where the plan was to add none.
