# After the upgrade, one long reader made all readers of the watermark wait

**Found by** an independent model-run test of the fixes to the file and PostgreSQL sinks.

**How it showed.** With one transaction open that had read the progress table, 8 of 10 other reads took over 2 s. The sink's status said only that a lock had timed out.

**Cause.** Adding columns needs an exclusive lock. The sink queued for it for 10 s at a time, and readers queued behind the sink.

**Fix.** It queues for half a second at a time, and says what it waits to do and which processes hold the table. A much shorter wait could lose every time to an earlier release's writers, whose transactions last 200 ms. The sink still delivers nothing until the long reader ends, or for as long as slower readers overlap.

**Test.** `test/postgres.TestAnUpgradeThatWaitsForOneReaderLetsOthersRead`.
