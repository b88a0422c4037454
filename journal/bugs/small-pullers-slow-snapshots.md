# With 64 MiB and two slots a node, snapshots waited for minutes

**Found by** the history check, in [several seeds](../checks.md#the-history-checks-slow-seeds), some of which broke `delivered`. Its small pullers now have 128 MiB.

**How it showed.** Snapshots were still waiting when the check's patience ended, or were outlived by their history and begun again. No row was wrong.

**Cause.** Two slots on the one or two nodes that the faults leave cannot read that much any sooner. A page takes a slot for 21 ms, so a node gives at most 95 a second.
Polls of the keys that begin with `r` take slots too, and go first. The check's store resolves ten times as often as TiKV, so each such shard is polled up to five times a second.

These are single runs on seven cores, which were mostly 55 to 80% busy. The counts are the pullers' own, from the last fault on, and the floor is for the pages alone.

| Seed | Nodes with shards | Snapshots unfinished | Pages | Polls and registrations | Floor | Fresh after |
|---|---|---|---|---|---|---|
| 20010, `--extras all` | Mostly 1 | 26 | 2,300 | 1,100 | 25 s | 33 s; 43 s in another run |
| 20014, `--extras all` | 2 | 30 | 4,400 | 1,400 | 23 s, if they were evenly spread | 39 s |
| 76102, `--extras all --change-rates` | 1 | 31 | 6,400 | 4,200 | 67 s | 115 s |
| 70024, `--shards 240` | Mostly 1 | 22 | 21,000 | 25,000 | See below | **Never: it broke `delivered`** |

The slots were not idle: in seed 76102's samples 1.8 tasks ran on average, and over half of those were polls and registrations. On three cores beside builds, seed 20014 was not fresh in 110 s.

Seed 70024 keeps 12 s of history, and splits had made 473 shards. Polls were waiting in nearly every sample, which leaves pages one slot of the two. Such a snapshot then needs about 10 s with the node to itself, and other lanes take turns with it.
The first in line got to about two thirds, was outlived, was sought again and was first again. Three others of its size did not pass 7% in the last two minutes. The pages of each node were not counted, so that share of the slots is inferred.

**Seed 10002 with `--extras all` was not only short of slots.** It broke `delivered` in both of two runs on eight cores, for 77 and 64 streams. Its queues emptied with 29 of 56 subscriptions still scanning, which was [another bug](waiting-streams-keep-each-other-out.md).

It is still slow on four cores. In the minute after the last fault, over 90% of them were busy, and about 11 more threads waited. A read of history took a median of 0.1 s, where the stand-in asks for 5 ms, and reads waited 1 to 5 s for a slot.
The pullers' 11 MB for pages was held mostly by those waiting reads. With that bug fixed, the snapshots ended about 150 s after the last fault, and 120 s in seed 98008.

**What the status says.** Nearly all said "waiting for scan slots". [Three kinds of wait were misnamed](late-snapshot-names-wrong-cause.md), which is fixed.
The time that is left was far too low, often 2 s for a wait of 30, which is [fixed too](scans-have-false-statuses.md).

**Fixed: the starvation.** A snapshot kept its subscription's place in line whenever it was sought again, so one that could never fit in the store's history starved later ones that could.
A seek now adds the shards that it throws away to a count in the subscription's head. Once that passes the snapshot's own size, the snapshot goes to the back of the line.
One unfinished try is always less than that, so a snapshot whose turn came just before its history went keeps its place.

| Rejected | Why |
|---|---|
| Order by the seek | It [outlived them all](../checks.md#snapshots-that-outlast-history) |
| Send back one that is first in line when it is sought | When all are outlived together, each that is sought seems to be first |

**Cost.** Two fields in the head. The count rests on acknowledged progress, so a consumer that acknowledges nothing during its snapshot still keeps its place.

**Open.** Too few slots still make snapshots wait, and more slots are the remedy. In a run of seed 70024 on four cores before the fix, about one snapshot finished in every 25 s, and four were left when the check's patience ended.
After it, that seed still broke `delivered` for 18 and 39 streams, on four cores that also ran builds and tests. Side by side at a load of 140, it broke it for 39 on `7c657011` and for 29 on `34698937`. One pair shows neither a gain nor a loss.

**Four more seeds** were played on eight cores, at a load of 160 to 190. 880104, 91052 and 90002 passed, though 90002 was not fresh after 115 s in either of two runs. 96136 with `--extras all` broke `delivered` for 74 streams.
In 90002 one node led nearly every shard. We timed its two slots for three spells of 15 s:

| The slots went to | Of two slots | Each task took |
|---|---|---|
| Pages | 0.3 to 0.6 | 28 to 118 ms, where the node asks for 21 |
| Polls and registrations | 0.4 to 0.7 | 28 to 206 ms |
| History | 0.2 to 0.3 | 24 to 117 ms |
| The way to the home and back, or no request | 0.7 to 1.1 | |

So the slots do turn, but among starved processes each task and each grant takes many times as long. With two slots the weights decide nothing, since a class that holds none gets the next.
Keeping polls off the slots until they are late could give pages about twice as much. It was not built: it adds up to a second to those keys' lag, and polls have their windows on a machine that keeps up.

They were played again on four cores that other work shared, at a load of 100 to 320, so these runs say nothing of the slots. With the default extras 90002 passed, though it was not fresh after 115 s, and 91052 broke `delivered` for one stream, and passed on a later build.
With `--extras all`, 91052, 96136 and 880104 broke it for 93, 75 and 56, and earlier runs of the last two were cut off. None broke `genuine`, `previous-values` or any other promise of the rows. In 96136 [a puller did not exit](../leads.md#seen-in-the-last-runs).

**Test.** `catalog.TestASnapshotThatKeepsBeginningAgainLosesItsPlaceOnceItHasHadItsTurn`.

With the usual load of a shared machine, a later run of that seed on `1ed88b17` broke it for 25.

**The scenario** has the same shortage with no random faults: one node is left, and 24 snapshots of 480 shards need 121 s of its two slots. They began from 10 s on, and the last was live at **153 s.** With twelve slots it was live at 34 s.
In both runs every row was right, the standing subscription's lag p99 was under 0.5 s, and every wait had a true reason. Its history is held long enough, so it does not show snapshots that are outlived; seed 70024 does.

With [those behind giving way](../those-behind.md) the last was live at 158 s, since the slots are the limit. Its forecast, a minute or two ahead, was at most 14 s off.

**Scenario.** `scenarios/known/small-pullers-slow-snapshots.yaml`. No small test can show this, since it is the real time that too few slots take.
