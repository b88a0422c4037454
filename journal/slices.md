# Cutting and moving slices

## The problem

A key that changes hands costs a registration and a catch-up on a storage node, in the same slots that recoveries need.
So the layout must be even before the first subscription, and afterwards change as little as it can.

The figures come from the planner alone, on a census of 500,000 equal shards, and not from a running cluster.
`go test -v -run Joining ./internal/cluster/layout` prints the chosen rule's figures for growing from 1 puller to 32.
The other options were measured by editing the rule in question.

## A join: cut afresh, or edit the plan

Share of the keys that change owner when one puller joins an evenly cut cluster:

| Pullers | Cut afresh | Edit | Least possible for an equal share |
|---|---|---|---|
| 2 to 3 | 50% | 33% | 33% |
| 3 to 4 | 50% | 25% | 25% |
| 7 to 8 | 50% | 12% | 12.5% |
| 24 to 25 | 50% | 3.5% | 4% |

Editing wins under load. It can go below the last column because a newcomer may stop at 85% of the mean.
A fresh cut interleaves perfectly, though, and is free while nothing is followed. Pullers that start together are in
that case, so both are kept: cut afresh when idle, edit otherwise.

## Which slice a donor gives

Growing one puller at a time from 2 to 32, the busiest owner's share of a subscription over half the keys, as a multiple of the mean:

| Rule | Mean | Worst |
|---|---|---|
| The donor's first slice | 2.01 | 2.15 |
| **Where the donor owns most and the taker least** | 1.35 | 1.57 |

Both are even over the whole store. Only the second keeps a part of it spread out.

## How much a donor gives

Taking only each donor's excess cuts a sliver from nearly everyone: going from 24 pullers to 25 added 20 slices.
Taking at least an eighth of the mean added 7. The price, over the same growth to 32, is a busiest owner at 1.06 of the
mean instead of 1.04, and 1.35 instead of 1.29 in the table above.

## A plan beside the live layout

With one layout, a dead puller's slices are given away and its return is a join like any other, so every step of a rolling
restart is a recut. Keeping the plan apart makes an absence temporary: substitutes appear only in the live layout, and the
puller, or a replacement at another address, gets the same slices. This was reasoned, not measured.

A lapsed lease is likewise not taken as death. All leases lapse together when etcd is cut off, and the first member back
would take everything. A fixed grace period would have to outlast the slowest reconnect, and would delay a real failover
by as much. The coordinator asks instead: a puller that still answers keeps its slices for longer.

We then found that a quick failover of the *layout* is not wanted at all. Streams move to the standbys by themselves, so all
it adds is new standbys. In `larkspur-faults.yaml` the two survivors began to follow 167,000 more shards each five seconds
after a kill, just as they took on the dead puller's streams, and gave them back 17 s later. Any absent puller now keeps
its slices for 30 s, and one that answers for two minutes.

## Hot spots

A recut needs a large imbalance in four measurements in a row, and must lower the peak by a tenth. In a simulation of 24
measurements with 10% noise, 8 seeds and 3 to 5 pullers, a key with 2% of the changes caused no recut, a key with 90% at
most one, and a tenth of the store at 15 times the rate at most two. Without the last condition, one seed recut a second
time around the 90% key.

## The first cut goes by rows

The first cut gave each slice as many shards. In `tenfold.yaml`, 3,000 neighbouring shards have a seventh of the rows and of the changes.
In [half of it](scenarios/fivefold.yaml), on 24 machines, the owner and standby of that slice took 410,000 changes a second and the others 130,000 to 155,000.
The owner's catch-ups grew nearly as fast as it read them: it had 94% of its shards after 106 s, when the run was stopped. And a recut waited for every puller to have 99%.

| Change | Result |
|---|---|
| Three quarters of a census's weight goes by the placement server's count of rows, in 256 ranges and more finely in the heavy ones. A census keeps four times as many boundaries | 157,000 to 196,000 changes a second on each puller but one that was taking a hand-over. All had their shards within a minute |
| A puller that is still registering is measured if it already has twice the mean of changes | Covered by a test only. It is for traffic that does not follow the rows |

Rows are only a guess at changes, and the lab's workloads happen to make it a good one. They are what a snapshot costs in any store.
Asking one range at a time made the census 13 s instead of 7. It now asks four at once, which was not timed.

The second rule first said "above the mean". That is true of half the pullers in any cold start, and a pair then had slices moved from one to the other, which overloaded it.

## Guessed wrong

The first test expected owners and standbys together to be even over any quarter of the store. Owners are. Standbys rotate
from one round of slices to the next, so that a dead puller's slices go to different survivors, and a quarter that straddles two rounds
gives some puller up to 1.5 times the mean. Sharing out a failure matters more, so the rotation stayed and the test now claims less.
