# An import let a renamed column into a replica

**Found by** an independent model-run test of [the fix that lets a replica's refill skip its replay](outdated-import-stops-replica.md), which caused it.

**How it showed.** A column that `--columns` left out was renamed after an export. After the import, the replica had its values.

**Cause.** The import moved the stored position to the present, so the rules never met the rename.

**Fix.** The position stays, and the stream begins beyond it. Any such stream first has its rules follow the DDLs in between.

**Cost.** The history since the export is held until the first acknowledgement, as it was before.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`.
