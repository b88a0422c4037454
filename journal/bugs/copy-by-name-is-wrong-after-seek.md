# A consumer's copy that goes by tables' names is wrong after a seek

**Found by** a model's reading of the events. A test has since shown it.

**How it shows.** Two tables swap names, and a seek passes that. A consumer that matches `Tables` to its copy by name keeps each table's rows under the other's name. A skipped `TRUNCATE` or rename would do the like.

**Cause.** After a seek, only the ids in `Tables` say what has become of each table. The manual tells consumers to match by id, and a copy that does is right in the same test. So are the sinks.

**Not fixed.** These were weighed, and none was built:

| Way | Why not |
|---|---|
| At a seek, clear and scan each table whose name or ids differ from any that the copy may have | It would mend such a copy. But a puller cannot tell which consumers go by names, so all would lose their watermark to the scans, and those that take only changes would get rows |
| Send the skipped schema changes | A seek back has none to send, and a puller does not know how far an unacknowledged copy had come |

A seek with a snapshot mends such a copy.

**Test.** `TestCopiesByIDAndByNameAfterASeekOverASwapOfNames` in `test/tables` checks the copy by id and that remedy, and is expected to fail for the copy by name.
