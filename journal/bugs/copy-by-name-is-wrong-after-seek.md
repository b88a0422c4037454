# A consumer's copy that went by tables' names was wrong after a seek

**Found by** a model's reading of the events. A test has since shown it.

**How it shows.** Two tables swap names, and a seek passes that. A consumer that matches `Tables` to its copy by name keeps each table's rows under the other's name. A skipped `TRUNCATE` or rename would do the like.

**Cause.** After a seek, only the ids in `Tables` say what has become of each table. The manual tells consumers to match by id, and a copy that does is right in the same test. So are the sinks.

**Fix.** A seek compares the tables that it will list with every definition that the copy may have, from its position until now. It clears and scans a table that had another name or other names of columns, and the ids that have passed under a listed name (`schema.Names`).
That holds for consumers and webhooks, forward and back. We had first rejected it for its cost. Sending the skipped schema changes would not do: a seek back has none, and nobody knows how far an unacknowledged copy had come.

**Cost.** A puller cannot tell which copies go by names, so all get those scans, and have no watermark until the stream has passed the time of the request. Every such seek now waits for TiDB's definitions, and is refused if they do not come in 10 s.

**The manual still says to match by id.** A subscription that takes only changes is promised no such rows, and a copy that applies a rename without storing its position meets the former names with no seek at all.

**Tests.** `TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames` in `test/tables`, `schema.TestRowsAreMisplacedOnlyWhereNamesAndIDsDisagree` and `catalog.TestASeekBringsRenamedTablesOnlyToWholeCopiesThatMayGoByNames`.
