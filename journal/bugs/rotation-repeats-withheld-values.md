# Setting a Kafka archive's rows aside repeated withheld values in the live topic

**Found by** an independent model-run test of [the fix that caused it](rotated-table-overwrites-kept-records.md). No release had it.

**How it showed.** A column was withheld, and its table later rotated. A reader who had joined since got the column's old values in the deletes.

**Cause.** Those deletes were given whole rows, for the readers of tables with no key. The reasoning was that the insert repeats the values anyway, but that may go to another topic.

**Fix.** If the subscription withholds anything, the deletes have only the key, and the rows go to a topic of their own, `TOPIC.NAME_archived_ID`, even from a shared one. They keep their values there, as in a replica's table that is set aside.

**Test.** `kafka.TestALiveTopicGetsNoValueAgainThatMayHaveBeenWithheld`.
