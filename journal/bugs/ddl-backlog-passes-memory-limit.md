# DDLs that waited for a consumer passed the memory limit

**Found by** an independent model-run test of limits.

**How it showed.** A webhook of 8 parts followed a table of 4,000 partitions. Its receiver was down while 600 partitions were added or dropped. A puller of 2 GiB passed 3 GiB.

**Cause.** Each stream queued both whole definitions of each DDL, and the puller's history kept one more.

**Fix.** They all have [one copy](many-tables-pass-memory-limit.md) of each version, and that shares its unchanged columns and partitions with the one before. A DDL of that table now costs about 40 KiB for the whole process, or 24 MiB for the 600. The puller peaked at 1,279 and 1,379 MiB in two runs.

**Cost.** A new version's columns and partitions are compared with the last one's. The queue has [a budget of its own](definitions-have-no-budget.md).

**Test.** `pipeline.TestStreamsKeepOneCopyOfWhatTheirDefinitionsHaveInCommon`.
