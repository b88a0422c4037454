# A replica missed an emptying if the sink wrote both sample rows meanwhile

**Found by** the model that wrote [the fix with samples](emptied-replica-hides-behind-sinks-writes.md), and reproduced by an independent model-run review. The second way was found while the first was fixed.

**How it showed.** Somebody runs `DELETE FROM t` at the replica, and the table keeps a fresh watermark, in MySQL, MariaDB and PostgreSQL.

1. The source updates the table's first and last rows. The sink waits for the delete, and writes both again. The table had 2 rows of 3.
2. The source deletes those rows and inserts others. The delete waits for the sink, and does not see the new rows. The table had 2 rows of 4.

**Cause.** The sink looked for its samples with no lock, so it still saw them while the delete was open, and its upserts put them back. And it replaced a sample only at its next write, when the ends of the table could be rows that were younger than the delete.

**Fix.** A part locks a sample before it overwrites it, as it did before it deleted one. That is a row for which it would wait anyway, so the parts do not wait for each other.
A sample is stored as SQL, which cannot be compared with a change. So the query that looks for the samples returns their keys, in the spelling by which `verify` matches rows.
A part that has deleted a sample picks its heir at once, before it writes new rows. Another part may delete that row unseen, so an heir counts only if every part still finds it before the commit.

Reasoned about, and not built: having the server match the samples against each statement's keys would send them twice, and it refuses to compare some. Looking from a connection outside the transaction would queue behind a reader's `CREATE INDEX`.

[A narrower case is left](slow-delete-outlasts-samples.md).

**Cost.** Each updated row is decoded once more. A sample that is overwritten costs a round trip, and one that is deleted costs one for each part. [The rates](../replica-rules.md#what-it-costs) have the measurements.

**Test.** `TestRules`, the group "emptied": "a delete that the sink's update of both samples waits for", "a delete that waits for the sink's of both samples, and misses its new rows", and those that begin with "the same".
