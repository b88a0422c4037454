# Under overload, a status can name the wrong cause, or be missing

**Found by** the lab's [campaigns](../campaigns.md).

**How it showed.** No row was wrong in any of these:

- Two of 200 overload seeds said "over capacity" falsely. In 82001, a puller that got a tenth of the CPU that it asked for blamed a link that had no queue.
- The lab's record did not bear out 5% of 5,386 reasons that newcomers gave, in 107 overload seeds.
- With [four cores for everything](streams-never-catch-up-on-full-links.md), a puller that had just restarted took its inbound link of 350 Mbit/s to be full at 6.5. So `cluster status` asked for 51 more pullers, and 50 s later for 4.
- In plain seed 17472, two of three pullers were cut off and placement was mostly down. The third gave neither a status nor a heartbeat for 0.6 s longer than is allowed. That was seen once.

**Cause.** A puller infers what is short from delays. [The reasons' words suggest](../true-statuses.md#reasons-that-were-only-the-last-in-a-list) that slow echoes on a busy machine look like a full link, that a late node looks like a short path, and that a path is named for up to 20 s after it has cleared. The silent stall was never traced.

**First tries.** A path that has cleared is no longer said to be needed. On `e3ce2b2`, with two cores for each seed, none of 50 overload seeds claimed a false overload, and none of 100 seeds stalled in silence. The newcomers' reasons were not counted again.

One fix was built and dropped. It ignored an echo's delay if a late wake-up of the puller in the last second could explain it, unless changes piled up too.

- A link is called over capacity only when changes pile up, so the false claim of seed 82001 would have stayed.
- It changed the rates as well as the words. On a machine where one wake-up a second is 15 ms late, a full link's queue of 30 ms would have gone unseen, and bulk work would have grown until live changes were 300 ms late.

Both follow from reading it; it was not played on limited links.

**The kernel's round trips** do not wait for the puller's processor. So a second fix left the rates alone, and named a link only if the least smoothed round trip to the store's servers had shown half the target's queue in most steps. It was built and played on four busy cores:

| Run | Steps in which the old rule names a link | In which the new one does |
|---|---|---|
| `links-shrink.yaml` at a quarter of its load | 215 | 215 |
| Seeds 82001 to 82012, all at once | 44 | 43 |

It hides no true overload, but the lab found no false claim in those runs, or in six more. So nothing shows that it helps, and it was left out. It would not mend the count of pullers either.

The silent stall does come back when the seeds are that starved: `no_silent_stall` failed in one of six at once, and in five of twelve. Most had no reason in their last status, as when the lab's `describe` gets no answer in 2 s. In seed 82001 the lab also did not bear out "spare capacity on the inbound link". Neither was traced.

**Fix.** Each claim now rests on a measurement that its false cause cannot move.

| It said | Because | Now |
|---|---|---|
| A link is full | An echo also waits for the programs at both ends. The kernel's smoothed round trip does too, by delayed acknowledgements | A TCP handshake, which kernels answer and time, must have met the queue. The rates follow that too |
| Too small, of mostly idle processors | Two steps of queue made the use at that moment the limit | The limit is the cores, unless live work alone has been too much |
| There is room to lose a puller, at its quota and 18 s behind | With no bulk work the capacity in bytes was 0, which erased the limit | The limit is what it used while over capacity |
| Over capacity in only half of the samples | One quiet step began the count again | A quiet step undoes two, and both directions of a link can be full |
| A node's path is short, after a freeze or on full processors | Any late node counted | Its delay must grow, while the processors have no queue |
| An established stream gives way to established streams | A gate had one sentence for all | Newcomers have their own |

The lab found no false claim among about 8,000 of "over capacity", in runs of `links-shrink`, `uneven-links` and `high-stays-fresh` on busy cores. The 200 seeds were not played again.
A node that is itself slow, and falls ever further behind, still looks like its path. Seed 17472's late status was not traced.

**Tests.** In `headroom`: `TestSlowEchoesCountOnlyIfAHandshakeMeetsTheirQueue`, `TestABurstOfGoroutinesIsNotTakenForTheProcessorsLimit`, `TestAnOverloadWithLullsIsStillSaid`, `TestTheBacklogOfAPauseIsNoShortPath` and `TestAPathThatHasClearedIsNotSaidToBeNeeded`.
