# Deleting a removed table's folder stalled a file sink

**Found by** an independent model-run test of the sinks' fixes.

**How it showed.** A table was removed from the subscription, and its folder deleted. At its next start the sink spoke of a restore, and asked for markers to be deleted that listed other tables' rows.

**Cause.** The [test for a live backup](live-backup-of-tables-is-trusted.md) took any missing file for damage if an older marker had its own.

**Fix.** A file whose rows a later marker clears counts as lost only if an older file is still in its table's folder. That covers a table that was dropped, or removed and added again.
Judging every table by its own folder would be simpler, but would trust a backup that lacks a new table's whole folder. So the sink still waits if the folder of a table that it follows is deleted.

**Cost.** A live backup is trusted if all that it lacks is every file of a table that was cleared since.

**Test.** `files.TestOnlyAClearedTablesFolderMayBeMissing`.
