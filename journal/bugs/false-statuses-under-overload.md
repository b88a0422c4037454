# Under overload, a status can name the wrong cause, or be missing

**Found by** the lab's [campaigns](../campaigns.md), on builds before `9d9df55`.

**How it showed.** No row was wrong in any of these:

- Two of 200 overload seeds said "over capacity" falsely. In 82001, a puller that got a tenth of the CPU that it asked for blamed a link that had no queue.
- The lab's record did not bear out 5% of 5,386 reasons that newcomers gave, in 107 overload seeds.
- In plain seed 17472, two of three pullers were cut off and placement was mostly down. The third gave neither a status nor a heartbeat for 0.6 s longer than is allowed. That was seen once.

**Cause.** A puller infers what is short from delays. [The reasons' words suggest](../true-statuses.md#reasons-that-were-only-the-last-in-a-list) that slow echoes on a busy machine look like a full link, that a late node looks like a short path, and that a path is named for up to 20 s after it has cleared. The silent stall was never traced.

**Open.** It has not been worked on, nor measured again since `9d9df55`. Left to try: blame no link while the process itself waits for a processor, and say "recovering" once a path has cleared.

**Test.** No test asserts a speed. These depend on a want of CPU: the first showed it on 14 cores of a full machine.

```sh
bin/fairfeed-lab campaign scenarios/overload/campaign.yaml --seeds 82001-82200 --parallel 9
bin/fairfeed-lab campaign --seeds 17472
```
