# A wrong import --current left Kafka and webhook sinks with a wrong copy

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** An export from before a change of keys was imported with `--current`. A folder and a table stopped, but a topic and a webhook kept the wrong keys, and their sinks were `running`.

**Cause.** `--current` skips the refill on the operator's word, and only a destination that stores positions was asked whether that is true.

**Fix.** The word is taken only where it can be checked. A Kafka or webhook sink gets its `clear` and its rows again, unless a tombstone shows that the export is current.

A webhook cannot be asked at all. A topic could be searched for a later epoch, but retention and compaction remove that evidence.

The cost is a snapshot for each such sink after a loss of etcd, even when `--current` is right.

That narrows an earlier promise, and cannot be undone without loss. A right and a wrong `--current` differ only in what was lost with etcd. The [witnesses](../witnesses.md) may lack the last change, so they can show that an export is outdated, and never that it is current.

**Test.** `test/sinks.TestAnExportThatIsWronglySaidToBeCurrentLeavesTheRightCopyWhereNobodyCouldTell`.
