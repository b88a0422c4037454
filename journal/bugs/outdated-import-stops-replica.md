# An outdated import stopped a replica

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an export, a column was widened and used. The import stopped the sink, which had tried to narrow the column again.

**Cause.** A refill first replays the changes since the export, so the replica had to undo every DDL since then.

**Fix.** A replica keeps only present rows, so a stream that is to replace them all begins at the time of that request. It is refilled even if it began with no snapshot. Other destinations keep the replay, since their readers may want every change.

**What failed.** At first the import moved the stored position. Nothing then followed the skipped renames, so a hidden column that had been renamed [reached the replica](older-export-lets-column-out.md).

**Cost.** A replica that began with no snapshot gets all rows at an outdated import.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`.
