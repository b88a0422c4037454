# A sink that PostgreSQL held up said "delivering"

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** With the synchronous standby down, the part had no error after 45 s without a commit. Behind a stuck proxy it never connected again.

**Cause** The inquiry spoke only of locks and of a process that had gone.

**Fix** It reports any statement that two inquiries find unfinished, with what that waits for. If the server is waiting for the sink meanwhile, the connection is given up after 10 s. A large message on a slow link looks the same, and a fixed limit would end it at every try, so the patience doubles each time, [until the sink is past that message](postgres-patience-only-doubles.md). A slow statement now shows as `retrying` until the next commit.

**Test** `TestAWaitForAStandbyIsReported`, `TestAConnectionThatIsStuckBesideAHealthyServerIsGivenUp`.
