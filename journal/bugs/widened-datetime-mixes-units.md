# A finer `DATETIME` left milliseconds beside microseconds

**Found by** an independent model-run test of Kafka, files and webhooks.

**How it showed.** After `MODIFY paid DATETIME(6)`, old rows of a Debezium topic read as January 1970. `BIT(1)` to `BIT(8)` had the same fault.

**Cause.** Rows came again only if a column came, went or was renamed.

**Fix.** They also do if any column's values are written in another form, by `schema.WrittenAlike`.

**Cost.** A scan of the table at such a DDL, even where the topic's own protocol would have written the same.

**Test.** `schema.TestRowsComeAgainWheneverTheyWouldBeWrittenOtherwise`.
