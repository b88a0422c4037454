# With close to 100,000 consumers on one puller, lag reaches tens of seconds

**Found by** the benchmark in `test/breadth`, before `9d9df55`.

**How it showed.** 50,000 consumers and 50,000 peeks on a puller of eight cores had a [worst lag of 28 and 19 s](../many-consumers.md), in two runs on a busy machine. 50,000 consumers alone had 1.75 s. Every row was right.

**Cause.** Not proven. The profile shows legs being opened, so one pause probably had them all given up as silent after 3 s, and opening them again made the next pause. The puller used under five of its cores, so it was not out of room.

**Partly fixed.** A leg was already kept while others on its connection were heard, but a pause silences them all. After 3 s a leg now probes, and moves if another puller would serve it.
Otherwise it is kept for its rest between probes, which grows with the puller's legs, and for at most 9 s more.

We stopped a puller of two cores for 3.5 s under 20,000 consumers, once for each build, on a busy machine:

| | Worst lag | Until all were first fresh | Return |
|---|---|---|---|
| Before | 10.4 s | 73 s | 73 s |
| After | 6.1 s | 88 s | 115 s |

The last two columns have no such stop in them. One run cannot say whether their rise is a cost or the machine.

**Cost.** A leg that a crowded puller has really lost is opened again up to 9 s later.

**Open.** At 100,000 it needs a whole machine. One try of `8deb2f83` on 32 cores was stopped after 270 s, before the benchmark had printed anything, so there is no new figure.

**Test.** `merge.TestAPauseOfACrowdedPullerIsProbedBeforeItsLegsAreGivenUp`.

**Scenario.** `test/breadth/small_test.go` has [the benchmark](../measurements.md#breadth-at-the-last-release). No small test can show this, since it takes the real cost of 100,000 streams.
