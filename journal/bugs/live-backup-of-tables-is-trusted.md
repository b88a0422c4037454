# A sink went on from a backup's markers whose files were missing

**Found by** an independent model-run test of files and their restores.

**How it showed.** A running sink's folder was copied, `tables` first. After a restore the sink said `delivering`, and those rows never came.

**Cause.** A marker was trusted if its intent lay beside it. Tables' files lie elsewhere.

**Fix.** A writer looks for a marker that lacks its files while an older one has them, which no reader brings about. It then waits, and names the markers to delete. It cannot delete them itself, since a restore may still be under way.
If no marker that it reads has its files, the place looks like one whose reader has loaded them all, and is still trusted. Readers then fail on the missing files, as `files.TestABackupWithNoneOfATablesFilesGivesNoRows` shows for DuckDB.

**Cost.** Each writer of tables reads 64 markers, or a day's if its place is behind.

**Test.** `files.TestABackupThatCopiedTablesBeforeTheirMarkersIsNotTrusted`.
