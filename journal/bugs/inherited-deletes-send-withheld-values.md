# The deletes of a topic's inherited rows had withheld values

**Found by** an independent model-run test of [the fix for topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md), which brought it in. No release has it.

**How it showed.** One change withheld `ssn` and removed a table with no key. The topic then got every row's `ssn`, none of which it had had. A narrower `--where` sent such a table's withheld rows whole, and a key was sent after `--columns` withheld it.

**Cause.** The rows were read under the former rules. The present ones were applied only to the columns of a keyless table that was still followed.

**Fix.** The present rules for columns hold for every table, and for its key. A keyless table's row has values only if the present rules send it. Without its key a row gets no delete, and the sink stops.
A keyless delete that lacks values is marked, so that the purge still deletes the topic's own rows as readers have them.

A removed table's keys, and those of rows that a narrower `--where` leaves out, are still sent, since no copy could lose those rows otherwise.

**Cost.** Some readers [keep rows](topics-readers-keep-unknown-rows.md) that the leak deleted.

**Tests.** `tables.TestWhatTheDeleteOfAnInheritedRowCarries` and `kafka.TestInheritedRowsWhoseHistoryIsGoneStopATakeover`.
