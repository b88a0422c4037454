# Noticing a lost puller within a second

## The problem

With a live second copy, a puller's fault still cost seconds, and all of them went on making sure. Every test of silence counted resolved rounds, and TiKV's take a second:

- A puller named a node as lost after two and a half rounds.
- A reader probed only once its watermark had stalled, and then waited 400 ms for a frozen puller's answer.
- A consumer that left a frozen gateway paid that again, since the next gateway tried the frozen owner first.

## The choice

Ask, instead of waiting for a round. [delivery.md](../docs/internals/delivery.md#choosing-a-puller) has the rules.

| Option | Why not |
|---|---|
| A heartbeat on each leg every 250 ms, or a probe whenever one is quiet | Idle legs would cost in proportion to their number |
| Judge a node by how often it usually sends | The end of a burst of writes looks like a partition |
| HTTP/2 PING frames to a quiet node | Built first. The tests' gRPC server hung up with `too_many_pings`, as a proxy before TiKV might |
| **One ping for each process and quiet puller; empty SETTINGS to a quiet node; and a leg says when its puller has lost one** | Chosen. A busy connection is never pinged |

The first two were compared on paper.

These are single runs of `pullers-fail.yaml` at a twentieth of the size, with second copies, on 4 cores of a busy machine. Each row depends on one of the changes.

| | `9638e84` | `9d048e44` | By |
|---|---|---|---|
| Frozen: longest wait of a row | 0.93 s | **0.59 s** | The ping to the puller |
| Cut off from a third of the nodes: the same | 2.85 s | **0.71 s** | The ping to the node, and the leg's word |
| Its longest lag | 3.75 s | **1.50 s** | |
| Killed: longest wait of a row | 0.30 s | 0.31 s | |
| Longest lag of a consumer whose gateway froze | 5.03 s | **4.08 s** | Pullers watch each other all the time |

Of the last 4.08 s, 3.2 are the consumer's own patience, and the rest is a round.

## Does it flap?

Every move was logged, with second copies forced on:

| Case | Moves of standing streams |
|---|---|
| Links that are too short for both copies and the snapshot, with 10 ms added | 0 |
| Each puller shares its one core with five busy processes | 0 |
| `overload/wide-fan-out.yaml`, also with its links cut to three quarters of the load for 15 s | 0 |
| The same, with a puller paused for 1 s, three times | All of its legs, there and back each time. The longest lag was 5.8 s, and 6.5 s with one copy and no move |

## What we got wrong

The first build that landed did flap. It saw bytes through its own transport credentials, and the lab's consumers, like any caller with TLS options of its own, replace those.
So a puller that had once been slow stayed suspected. The first runs on full links had no pause in them, and showed nothing. Whole messages and answers now count too.

## What a fault costs a snapshot

At a tenth of the size the floor is 101 s, and go-live took 137 s on quiet cores. Slot use, sampled each second, gives about this for the busiest node:

| | Slot time |
|---|---|
| Registering a puller's shards again, after the freeze, the partition and the kill | 5.5 s each |
| Slots that the cut-off puller's stuck tasks held for 10 s | 4.5 s |
| The frozen puller's share, kept for 10 s | 3.5 s |
| Gaps between pages, and the rebalance | 7 s |

We first took the stuck tasks for registrations, and lent their slots again after a second. That alone showed no gain: most were pages, which were ended only after five missed rounds.
They now end when the ping has gone unanswered. Pages during the partition went from 360 a second to 410, of 430 with no fault.
Side by side on crowded cores, both changes took go-live from 1.69 times the floor to 1.63. Other runs of these builds gave 1.40, 1.50 and 1.53, rising with the machine's load, so the goal of 1.4 is not shown.

The frozen puller's share stays. Lending it sooner would gain 2 s, and break the scan cap whenever a puller is only slow.
