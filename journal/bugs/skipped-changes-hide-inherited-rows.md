# Skipped changes hid the rows that a topic's readers had before it

**Found by** the model that wrote [the fix for topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md), and by an independent model-run test of the sink.

**How it showed.** Readers had their copy from before the topic. A truncated table of 30 rows kept 21 if their deletes had been skipped: by a seek, between a delete and a new `create`, or by a seek that an export and import followed.
So it did if `--where` with `--changes-only` had left them out, or the sink was sought before it had run. Rows also stayed in silence if `--columns` withheld their key, or if that had a zero date and only some partitions went.

**Cause.** The sink read the inherited rows from the store when they had to go. That is right only while its stream has had every change of them.

**Fix.** One rule: an inherited row is in the store as the sink last delivered it, or is listed in the register.

- A stream that begins later, or under another condition, first lists the rows that it will not see go. They are deleted when the table's other rows are, so a seek still sends nothing that it skips.
- The catalog says where the copy was left: after a seek, in an export, and in a tombstone. With no tombstone, a successor reads as of its predecessor's entry.
- A sink that is sought before it has run first enters the tables of that time.
- If the skipped changes cannot be read, the entry says so, and it counts as lost history when the rows must go.
- A withheld key stops the sink, which asks for new topics.
- A key with a zero date is deleted unless a partition that stays has a row which is written with the same key. Only then is it refused.

These were weighed, and not built:

| Option | Why it lost |
|---|---|
| Keep the earlier time, and read as of it when the rows must go | The store keeps history for minutes, so it would pass only tests |
| Send the skipped deletes at once | A seek may be meant to spare the copy just those |
| List every inherited row at the seek, or compare two scans | A seek of a second would scan every table. The skipped changes' previous values say the same |
| Stop when the rows must go | It would stop readers who began with the topic, at a `TRUNCATE` |

**Cost.** With inherited rows, a sink delivers nothing after a seek until it has read the skipped changes, or after a new condition with `--changes-only` until it has scanned those tables. `readers=events` spares that.
The register has the keys of those rows, or with no key their values, until the table's rows go. A withheld key now also stops a sink whose readers began with the topic.

**What stays** is [an open bug](topics-readers-keep-unknown-rows.md).

**Tests.** `tables.TestATruncationDeletesInheritedRowsThatTheStoreNoLongerShows`, `TestASnapshotMendsReadersOfASinkThatHasYetToRun`, `TestWhatTheDeleteOfAnInheritedRowCarries`, `kafka.TestInheritedRowsWhoseKeyIsWithheldDoNotStayInSilence`, `TestSkippedChangesThatCannotBeReadStopATakeoverOnlyWhenRowsMustGo` and `catalog.TestAnExportAndATombstoneSayWhereATopicsReadersWereLeft`.
