# Work goes where it is fresher

## The problem

Two faults had one cause: work moved by symptoms, and not by what a move would gain.

- **It left when it should have stayed.** In a burst, readers fled a quiet owner to an heir that was as busy, and pinned its second copies. [Lag never fell again](bugs/burst-never-recovers.md).
- **It stayed when it should have left.** A puller that still advanced kept its streams however late it was, and kept its keys unless it called itself over capacity. [That was worse than its death](bugs/slow-puller-keeps-its-keys.md).

## The rule

Judge by the outcome, against the alternative, with a margin. [cluster.md](../docs/internals/cluster.md#health) and [delivery.md](../docs/internals/delivery.md#choosing-a-puller) have the figures.

| Work | The outcome | The alternative | What keeps it from flapping |
|---|---|---|---|
| A leg | How long it waits for a resolved timestamp | Another copy already had that one | A puller that was left is passed over for 10, 30, 90 s and so on |
| A late heir's guests | Its own delay | The owner's, by heartbeat | The owner must be twice as late to be left |
| A merged stream | It is 1.5 s later than at its best | Its puller is slow, or its path is | The same growing hold |
| Slices | A puller's delay, or its readers' verdicts | Some puller is fresh | Three checks if it grows, twenty if not. Shares are stored |
| Second copies | The CPU that is free, and the delay | Having none | Two minutes' rest, as before |

Two models were the oracles. `merge/placement_test.go` runs the real merge against pullers with capacities, paths and lost packets. `cluster/capacity_test.go` runs relief against pullers that have fewer cores than they claim.
In both, one slow puller must be left within a bounded number of moves, and nothing may move if all are slow, a transaction is open or the consumer is slow.

## Each step alone

Three pullers and up to 24,000 shards, on five cores of a busy machine. Each figure is one run's lag p99, or the longest lag where it says so.

| One puller of three | `db71d80d` | The race alone | And verdicts, relief and shedding |
|---|---|---|---|
| Has a thin path | 25.9 s | 1.0 s | Not run again |
| The same, with no second copies | Not run | Cannot help | 1.0 s, after a peak of 4.8 |
| Loses 20% of its packets | 7.3 s | 5.6 s. Go consumers 2.3 at most | 2.2 s |
| Has 40% of its CPU in a scan | 35 s. Go consumers 16 at most | 17 s. Go consumers 4.4 at most | 4.8 and 2.7 s. Go consumers 1.8 and 2.6 at most |
| Is a drain's weak heir | 23 s | Not run | 1.0 s |

With the race alone, what remained was the consumers whose stream the slow puller merged.

At a tenth of `hot-range.yaml`, on raw keys, the layout followed three jumps after 6.3, 12.7 and 4.9 s. It had needed seven checks 5 s apart, and could not cut among 256 shards.
In the second jump the hot shards probably lay in two slices already. `slow-takeover.yaml` had a longest lag of 1.4 s.

## At full size

Each run had 32 cores to itself. The scenarios of `scenarios/slow` were cut to 85 s, with the fault from 25 to 80 s, so their p99 is close to their peak. `zone-lost.yaml` was cut to 150 s.

| Scenario | Build | Lag p99 | Go consumers' longest lag | Also |
|---|---|---|---|---|
| `starved-puller`, 40% | `b2988927` | 3.2 s | 2.7 s | It was 21.6 s and rising. Its slices moved after 4 s |
| The same, 25% | The same | 4.6 s | 2.6 s | A plain consumer of that puller reached **5.2 s** |
| `thin-path` | The same | 3.2 s | 2.9 s | Legs left one by one, since each that went relieved the others |
| `lossy-puller`, 20% | The same | **6.3 s** | **7.0 s** | Only at two DDLs, whose new keys began at that puller |
| `pullers-fail` | The same | 3.8 s | 4.9 s | Go consumers' p99 was **3.4 s**, with 57,677 feeds |
| `zone-lost` | The same | | 4.6 s, as the zone woke | Fresh 12 s after the election |

No run of a slow puller met the goal of 2.5 s. The peak is nearly always that of a plain consumer whose stream the slow puller merged.

## Why `pullers-fail` opened 56,000 feeds

They were reads of history, one for each shard of a slice and a third. The puller that woke from its pause was late and busy for some seconds, and so gave up its second copies for two minutes.
The partition and the kill that followed then found heirs that were not ready, which is also where the Go consumers' lag of over 3 s came from. With no copy that reached back to its start, the newcomer read those shards' changes from the store.
We traced that in one run of the new rule. The release gave copies up by its CPU alone, and we infer that it did so in two runs of three. A pause now counts as a recovery.

## What failed, and wrong guesses

| We thought | What happened |
|---|---|
| A starved puller reads the store late, so its own delay is its health | At 40% it read on time, while its legs and probes starved. Only readers can tell, so they report in their probes |
| The median delay of the nodes that are sending would do | Behind full links the nodes fell silent and left the median, which read under 1 s at a lag of 40. Silent nodes now count |
| Half as many verdicts as open legs is a majority | Three snapshots that went back to a woken puller, and left again, made it slow with no leg open. It lost its slices. Readers that wait to return now count too, and a woken puller must be fresh for a second |
| A hold that runs out ends the verdict | A lossy puller was never fit to return to, and so was never tried, blamed or relieved. A new table then landed on it, for 7 s of lag. Unsound answers now prolong the hold |
| Any later timestamp at the other copy wins a race | Two pullers show one round up to 50 ms apart, so legs of hot shards moved at a lag of 0.9 s. It takes 150 ms now |
| A race may last until it is decided | A slow consumer's little waits added up over a minute. The model found that. A leg that gains begins a new race |
| A puller's reported cores are its limit, once it is calm | Two weak pullers handed keys back and forth 120 times in the model. What a puller has shown now stands until five calm minutes have passed |
| A merged stream that waits for the network should try another puller | Behind full links all were sent away for nothing, and so was a consumer whose own link was full |

What did go is the count of quick moves, the longer rests and the longer patience of a crowded puller, and the rule that a copy which is read is kept. The product grew by about a thousand lines.

## On separate machines: moves that fed themselves

The rule above was built on one machine, where a slow puller is slow beside idle ones. Hosts that withhold a tenth to a quarter of their CPU showed three more cases.

| Run | What happened | Cause |
|---|---|---|
| A million changes a second, six full pullers | Slices moved 7 times and plain streams 13. Lag reached 151 s, and stayed | A full puller keeps its feed on time by letting streams fall behind, whose work then counts as bulk. So each in turn seemed fresh, and to have room |
| Two million shards, starting | 10 moves, from every puller in turn. The start took 400 s | Registering makes a puller look slow, so each move caused the next |
| Both, and `larkspur-tables` | After a move, readers' backlogs came from the store, though the former owner had them | It was late, and so sent its legs to the new owner. Streams that were catching up were also sent away for a "slow path", which cancelled their reads |

| Change | Alone |
|---|---|
| A puller that is *saturated* is no alternative: it gets no keys and no streams, and none is slow beside it | In a model of six pullers that are full in turn, 35 to 44 recuts became at most 3 |
| A puller is not judged while it registers new shards, nor for as long again | With the above and changes to the start itself, two million shards started in 52 s. Most streams of the first run were then fresh 25 s after the burst, and five never were |
| A former owner keeps the legs that are over 10 s behind. A merged stream that is so far behind leaves only a slow puller, or a path that carries less than it needs | Aimed at those five. Not measured alone |
| A saturated puller sends a late merged stream away at once, and the next does not open its legs there | At a tenth of the size with 25% of its CPU, the lag p99 went from 5.5 s to 4.0 s, and stayed at 4.1 with the second half. With 40% it went from 3.1 to 2.3 s with that half. These are single runs, with 1 to 25% of the cores withheld |
| A read of history leaves a slow puller for one that must read it too | No gain was measured. See [seed 42013](#two-seeds) |

The 10 s is a trade. A starved former owner would take far longer over a short backlog than the store does, and a long one is gigabytes of hot shards.

### Why `pullers-fail-tables` opened 687,000 feeds

Each is one shard's history. A third of the slices must be read so: their two pullers restart, or stop, before the scan ends. That is 150,000, and a tenth of the size opened 15,000 and 19,000.
The rest is inferred, since the one traced run at full size had 29% of its cores withheld and collapsed. An exact snapshot of tables cannot pass its first DDL, so finished pieces wait for two minutes with no leg.
Nothing then claimed their logs, and a full disk [drops those first](log-by-slice.md). A held piece now probes its one puller every 3 s.
**That was too little.** One run on 32 quiet cores then opened 449,000, so each shard was still read once, and the newcomer was not live by 220 s. Standing lag p99 was 3.3 s, and 1.9 s for Go consumers.
Its scan ended at 145 s, when it needed the last 119 s. A log of 6 GiB holds about that much, and after the stop two pullers had all the keys. While the lost slices were read, the logs of the others ran out too.
So it is a cliff, and [reads of history](backfill-floor.md) are too dear to climb back.
We had suspected that each DDL made the stream read all history again. The trace at a tenth of the size showed no restart, only reads in key order that were cut short and went on from their progress.

### Two seeds

- **42013** of `slow/campaign.yaml` showed its stall again, at 31 s. Every puller had restarted, so one piece needed 17 s of history, and read it at a puller with thin connections. No log had it, so nothing could outrun that one.
  Half of the stall is a time in which no puller was sound. We let such a read leave a slow puller, and **that did not cure it:** two more runs had 22 and 30 s. That puller's live changes fit its connections, so it is not slow, and only a second read could show that another is quicker.
- **43002** did not blame a path again. It pauses one puller twice in a row, and a unit test shows that the first figures after the second pause can be from before it, so that the delay seems to grow. That is mended.
  At a load of 170 the replay had one other claim that the lab could not confirm, of full CPUs.

## A puller that limps

`slow/lossy-puller.yaml` at 20% broke a promise at full size: a plain consumer's lag p99 was 6.1 s, and the newcomer was never live.
We logged every move, every opening of a merged stream and each puller's own verdict. The race worked, and all legs had left within a second. What the puller still did for others was the trouble.

| What the trace showed | Change |
|---|---|
| The scan ran at half to two thirds of its speed, with no piece on the lossy puller. Its third of every node's slots lay idle, as a silent member's must, and each time that it lost sight of a home it changed its mind, which holds up grants for 2 s | It *stands aside*: it is no home and has no share |
| A stream that was sent away ended 1.6 s later, since the error waits behind all that has been written | Its connection is reset |
| A plain consumer that resumes tries the next puller, which may be the lossy one. There it never has a fresh watermark, and so is given up to 7.5 s. This is inferred from the two that lagged 14 s | It is turned away once |
| Once its readers had gone, the puller looked fresh to itself: their probes, which carry their verdicts, did not get through either. It kept all its keys for the whole fault | While it limps, slow answers to its heartbeats count as its delay |
| As the coordinator it took 65 s to move its own slices, where another took 27 to 49 | It does not coordinate |
| On 18 machines it stayed the heir of others, with no room for copies. When an owner lost power, 12 streams lagged 6 to 11 s | One whose share has been cut is no heir. Not measured alone |
| On the same machines, two healthy streams were sent away for a slow path while they took a takeover's backlog | The path must carry less than the stream needs. Not measured alone |

These are single runs with seed 3512 or 3513. The tenth had five cores of a machine at a load of 100 to 350.

| Size | Build | Lag p99 | Live at | `scan_cap` |
|---|---|---|---|---|
| A tenth | `5f0f7990` | 2.1 s | 174 s | **8 pages** |
| | Standing aside, and turning away | 3.1 s | 154 s | Held |
| | And the reset, and limping by heartbeats | 2.0 s | 168 s, with up to 20% withheld | Held |
| | And counting that as delay | 3.5 s | 152 s | **7 pages** |
| Full | `5f0f7990`, invalid with 8% withheld | 13.4 s | Never: 95% scanned at 185 s | Held |
| | Standing aside, turning away and the reset | 3.4 s | Never: the puller stopped limping at 75 s, and the scan ended at about 173 s | **9 pages** |
| | All but the last two rows above, invalid with 21% withheld | 7.2 s | Never | Held |
| | **`31c0d053`: all of them** | **2.7 s** | **171.2 s,** where the check asks 170 | Held |

With everything in but the rule for heirs, a tenth of `thin-path.yaml` had a p99 of 3.2 s, and of `starved-puller.yaml` at 25% 2.4 s. Both were cut to about a minute.

| We thought | What happened |
|---|---|
| The newcomer's backlog was read again from the store | It had not finished its scan |
| A share can be lent as soon as etcd says that its puller stands aside | The share had also covered the pages that it still ran, and a node saw nine. A home now waits for the puller's own word, and counts what it holds for as long as it is silent |
| A puller should move to its new homes before etcd tells the others, so as never to lend a share that they lend too | On 18 machines a node saw seven pages, in two runs of three, just after placement had stalled for 2 s. By reading, the homes' pause for agreement had run out by the time that the other 17 moved. All now move by etcd, and only a home that counts a puller's tasks lends its share |
| A request that has been given up is gone | The seventh page came 50 s after the last piece had left. We infer that the kernel was still sending it on a closed socket, so connections for pages now close with a reset |
| A puller could drop out of the heirs while it limps | Not built. Heirs would come and go with each lull, and `cluster wait` would wait for that. The stored share does not flap |

## What is left of the detectors

| Detector | Outcome |
|---|---|
| A leg's news that its puller has lost a node | Stays. It chooses no place, and only has the leg ask sooner. We deleted it once, which was wrong: nothing else can tell a reader before the first stall, so a leg left after 650 ms where it had taken 150. Over three partitions at a tenth of the size, the longest lags without it were 1.6, 1.6 and 1.7 s, and with it 1.3, 1.4 and 1.6. With no second copies they were 5.5 to 6.2 s, and 5.6 to 8.6 |
| Half the weight for a puller that "may only be registering" | Replaced by seeing it register |
| Comparing the nodes that two pullers hear | Stays. An heir with no copy has nothing to race with, and a cut-off owner is not late by its median node |
| Crowding's rests | They choose no place. They make probes and small messages rarer on a full puller. The rest between probes goes by the number of legs alone. Without it, probes and reopened legs took [a seventh of an overloaded puller](crowding.md) |
| A former owner keeps legs that are far behind | Stays, beside the hand-over's wait. That wait sees only open legs, and ends after three minutes. A held piece has no leg, and reads on from the former owner, which is late if it was relieved |

## What stands between a failure and 2 s

A plain consumer of a frozen puller waits for its own time limit, since nothing can reach it. The lab's waits 3 s, so it comes back 4.2 s behind, and that one peak is `pullers-fail`'s p99.
`fairfeed gateway` and the Go client leave after one ping. At a tenth of the size, Go consumers' p99 through all the faults was 1.4 s.

A starved puller sends a merged stream away when that is 2.2 s behind, and with a quarter of its CPU takes about another second to end it.

## Left to try

- The lossy puller's slices moved after 34 s, and then twice more for little gain. A scan loses about 5 s as the fault begins.
- Behind links of 8 Mbit/s, relief may recut as a scan begins. `overload/thin-links.yaml` was then live at 93 to 124 s in three runs of five, with no puller limping in the two that were traced. It was 57 to 68 s in four runs of `5f0f7990`, and 50 to 78 in four with second copies given up at a scan's first pages again.
- Four of the seeds 6401 to 6405 of `slow/campaign.yaml` fail `fresh_after_faults`, by up to 16 s, before these changes and after. So does 6411 of the next seven. In each, one node owed over 30 s to snapshots, and led under half of the store, so the check allowed no more time.
- A reader that is behind its own thin link tries each copy, about five times a leg in 150 s.
- A share comes back by a third every five minutes, so a puller that was slow for half a minute carries less for up to 40.
- A stream that opens anew knows no former owner. A puller could read a peer's log where it now reads the store, which would also cover that.
- A sink that moves again during its 10 s wait for a dead puller begins that wait anew.
