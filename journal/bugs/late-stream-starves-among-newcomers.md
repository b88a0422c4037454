# An established stream that was behind starved among newcomers

**Found by** a trace of full-size runs of `hot-range`.

**How it showed.** One leg went from 3.6 to 17 s behind while a newcomer got 200 to 900 MB/s from the same puller.

**Cause.** The leg asked the gate for a little at a time, and each of the newcomer's many legs got in between. At the disk, whoever was furthest behind went first, and that is always a newcomer.

**Fix.** The leg pays for a whole batch at once, and turns at the disk go by class first.

**Tests.** `TestOneEstablishedLegGetsItsWeightAmongManyNewcomers`, in which its part of the rate rose from 0.12 to over 0.5, and `TestAnEstablishedReaderPassesNewcomersThatAreFurtherBehind`. [The runs](../what-tips-a-run.md).
