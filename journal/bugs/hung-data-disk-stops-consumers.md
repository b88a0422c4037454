# A data directory that hung stopped every late consumer, and the exit

**Found by** an independent model-run test of the operator's tools.

**How it showed.** One puller's `--data-dir` stopped answering, as a network volume can. A consumer that came back after 30 s never got a watermark, and 45 s after SIGTERM the puller was still there.

**Cause.** Every user of the disk had a way round an error, and none round a call that did not return. One refill's write held the mutex of all, and the log stopped trimming.

**Fix.** `scratch` makes each call on a goroutine of its own, and gives up after 10 s. Until that call returns, others fail at once, so few threads are lost. A hang is then one more failure, and no caller had to change.

A read that has been given up may still complete, so it goes to a buffer of its own. That costs a copy and a goroutine for each read of the disk.

**Test.** `scratch.TestADiskThatHangsFailsUntilItAnswersAgain`.
