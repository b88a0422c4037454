# A second try of Lightning was never scanned if etcd had dropped the history of the first

**Found by** a model's reading of the code. A script then showed it on the programs.

**How it showed.** Lightning half filled a table and failed while no puller ran, and etcd compacted that time. The first half came when the puller was back. Lightning then went on with no label, and the second half never came.

**Cause.** Dropped history was recorded as a run of BR, and only the same tool may resume a run's tables. For the same reason BR's next run ended the wait for a retry.

**Fix.** It counts as a run of each tool, and its record waits for the next run of each by itself. A later gap also ends the wait, since it takes over all those tables. A record for each tool was considered, but they would end apart, and every table would be scanned twice.

**Cost.** After such a gap, Lightning's runs have every table scanned that then had rows, [for as long as](late-resumed-import-is-missed.md) BR's do.

**Test.** `imports.TestAnyToolMayResumeWhatWasFilledInDroppedHistory`.
