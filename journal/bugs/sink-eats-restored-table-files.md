# A sink of tables deleted files that a restore had brought

**Found by** an independent model-run test of files and their restores.

**How it showed.** A backup was unpacked under a running sink, `tables` first. The sink deleted one of its files, and went on delivering.

**Cause.** The test that spares an earlier session's files did not allow for a table's folder before the name.

**Fix.** It does.

**Cost.** None.

**Test.** `files.TestATablesFileThatARestoreHasBroughtAheadOfItsMarkerStays`.
