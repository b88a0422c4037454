# Streams that waited for a full puller kept each other out for ever

**Found by** the history check's seed 10002 with `--extras all`, once we sampled its pullers' goroutines every 10 s.

**How it showed.** After a loss of etcd, 56 subscriptions opened their streams again at three pullers of 128 MiB. The scan queues emptied, and 34 subscriptions stayed in their snapshots to the end of the run. It broke `delivered` for 78 streams. No row was wrong.
One puller sent under 1 MB a second for 150 s, and refused 30 requests a second. It served about 50 streams, and 309 waited to be let in.

We had blamed scan slots, and then CPU. Both are short in the first minute after the faults, but neither was in use any more.

**Causes.**

1. A puller serves 256 streams however full its heap is, but it counted those that were waiting too. Once 256 waited, each that was refused came back and found the others in line. Their stacks also filled the heap that they waited for.
2. A leg that was refused stayed with its puller, since that answered its probes. With the first cause mended, one puller served its 256 and refused about 40 more for two minutes, while the two others had room.

**Fix.** Only streams that are served take those places. A probe says whether the puller is full. A leg that it has not let in then goes to the slice's other puller, and returns once there is room.

| Build, on four cores | Streams that broke `delivered` |
|---|---|
| Before | 78 |
| With the first | 8 |
| With both | 1, a consumer that keeps crashing. It had made up its debt, and was still reading its snapshot. A second run passed |

**Cost.** The other puller then follows that slice too. When one place comes free, several legs may return for it, and those that do not get it lose about 2 s.
If both of a slice's pullers are full, its legs still wait, and their heartbeats name the limit.

**Tests.** `memory.TestStreamsThatWaitTakeNoAssuredPlace`, `TestLegsAreRationedLikeOtherStreams` and `merge.TestALegThatAFullPullerDoesNotLetInGoesToAnotherUntilThereIsRoom`.
