# A paused snapshot slowed the others

**Found by** an independent model-run test of the feed and snapshots.

**How it showed.** At a puller of 256 MiB, a snapshot took 31 to 33 s in place of 11 beside a paused one of high priority.

**Cause.** A job whose pages were not being taken still counted among those that divide the memory, and still cut lower priorities to a quarter of a share. It would have been ended once memory ran short, which those small shares prevented. A consumer that had stopped reading did the same as a pause.

**Fix.** A stalled job has no share and outranks nobody, until its pages are taken again.

The first try gave the others larger pages too, and failed `TestStalledConsumersDoNotStopAnother`: twelve jobs that stalled one after another had each been alone, and their batches filled the memory. So pages, batches and what a stalled job may keep are still sized by all jobs. Only the number of reads grows.

**Cost.** Memory runs short sooner beside stalled jobs, so more of what they had read ahead is read again.

**Test.** `backfill.TestAJobHasAShareAndAPriorityOnlyWhileItsPagesAreTaken`.
