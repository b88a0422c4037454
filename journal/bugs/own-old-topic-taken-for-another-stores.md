# A subscription that was made again refused its own topic

**Found by** an independent model-run test of the sinks' fixes.

**How it showed.** A Kafka subscription was deleted before the upgrade, and made again after a `TRUNCATE`. It stopped, since its topic "may be another store's".

**Cause.** Entries of format 1 name no store, so [a predecessor was known](two-stores-empty-each-others-topics.md) only by a table with the same id and name. The truncation had changed the only id.

**What failed.** One fix let a subscription inherit a topic in which a namesake had the same table under a lower id. A staging cluster with the same names would then have deleted another's rows, so it was taken out again. Asking the store whether it wrote those rows would fail once their history is gone.

**The refusal stays,** since nothing can show whose rows they are. It loses nothing, and names two remedies: other topics, or deleting that one. The changelog has the step.

**Test.** `kafka.TestNamesAloneGiveNobodyATopicOfTheFirstFormat`.
