# A sink that was created again across the upgrade refused its own topic

**Found by** an independent model-run test of recent fixes.

**How it showed.** Its one table had been truncated meanwhile, and it stopped with "may be another store's".

**Cause.** [The catalog was asked](twin-store-inherits-old-topic.md) about a predecessor only if some table had kept its id.

**Fix.** It is always asked, since its word is proof enough.

**Cost.** None.

**Test.** `kafka.TestASuccessorTakesATopicOfTheFirstFormatWhoseTableWasTruncated`.
