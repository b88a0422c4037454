# Under overload, a status can name the wrong cause, or be missing

**Found by** the lab's [campaigns](../campaigns.md).

**How it showed.** No row was wrong in any of these:

- Two of 200 overload seeds said "over capacity" falsely. In 82001, a puller that got a tenth of the CPU that it asked for blamed a link that had no queue.
- The lab's record did not bear out 5% of 5,386 reasons that newcomers gave, in 107 overload seeds.
- With [four cores for everything](streams-never-catch-up-on-full-links.md), a puller that had just restarted took its inbound link of 350 Mbit/s to be full at 6.5. So `cluster status` asked for 51 more pullers, and 50 s later for 4.
- In plain seed 17472, two of three pullers were cut off and placement was mostly down. The third gave neither a status nor a heartbeat for 0.6 s longer than is allowed. That was seen once.

**Cause.** A puller infers what is short from delays. [The reasons' words suggest](../true-statuses.md#reasons-that-were-only-the-last-in-a-list) that slow echoes on a busy machine look like a full link, that a late node looks like a short path, and that a path is named for up to 20 s after it has cleared. The silent stall was never traced.

**Open.** A path that has cleared is no longer said to be needed. On `e3ce2b2`, with two cores for each seed, none of 50 overload seeds claimed a false overload, and none of 100 seeds stalled in silence. The newcomers' reasons were not counted again.

One fix was built and dropped. It ignored an echo's delay if a late wake-up of the puller in the last second could explain it, unless changes piled up too.

- A link is called over capacity only when changes pile up, so the false claim of seed 82001 would have stayed.
- It changed the rates as well as the words. On a machine where one wake-up a second is 15 ms late, a full link's queue of 30 ms would have gone unseen, and bulk work would have grown until live changes were 300 ms late.

Both follow from reading it; it was not played on limited links. Left to try: leave the rates alone, and name the link only if the kernel's own round trips show the queue too, since those do not wait for the puller's processor.

**Test.** No test asserts a speed. These depend on a want of CPU: the first showed it on 14 cores of a full machine.

```sh
bin/fairfeed-lab campaign scenarios/overload/campaign.yaml --seeds 82001-82200 --parallel 9
bin/fairfeed-lab campaign --seeds 17472
```

**Scenario.** `scenarios/overload/campaign.yaml`. No small test can show this, since it takes a host that withholds processors, and one seed in a hundred has it.
