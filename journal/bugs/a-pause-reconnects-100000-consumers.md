# With close to 100,000 consumers on one puller, lag reaches tens of seconds

**Found by** the benchmark in `test/breadth`, before `9d9df55`.

**How it showed.** 50,000 consumers and 50,000 peeks on a puller of eight cores had a [worst lag of 28 and 19 s](../many-consumers.md), in two runs on a busy machine. 50,000 consumers alone had 1.75 s. Every row was right.

**Cause.** Not proven. The profile shows legs being opened, so one pause probably had them all given up as silent after 3 s, and opening them again made the next pause. The puller used under five of its cores, so it was not out of room.

**Open.** It has not been worked on, nor measured again. Left to try: keep a silent leg while other legs on its connection are heard, and spread the reopening over time.

**Test.** No test asserts a speed. [The benchmark](../measurements.md#breadth-at-the-last-release) shows it.
