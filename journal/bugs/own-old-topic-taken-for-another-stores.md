# A subscription that was made again refused its own topic

**Found by** an independent model-run test of the sinks' fixes.

**How it showed.** A Kafka subscription was deleted before the upgrade, and made again after a `TRUNCATE`. It stopped, since its topic "may be another store's".

**Cause.** Entries of format 1 name no store, so [a predecessor was known](two-stores-empty-each-others-topics.md) only by a table with the same id and name. The truncation had changed the only id.

**Fix.** A subscription that has no entry yet also inherits a topic in which one of the same name had one of its tables under a lower id. It inherits only that topic, so that one common table name cannot cost another store all its rows.
A subscription of another name still stops, and the error says to use the former name. Asking the store whether it wrote those rows would fail once their history is gone.

**Cost.** Names prove less than ids. See [the twin store](twin-store-inherits-old-topic.md).

**Test.** `kafka.TestANamesakeTakesOverATopicOfTheFirstFormatAfterATruncation`.
