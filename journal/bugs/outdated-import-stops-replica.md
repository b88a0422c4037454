# An outdated import stopped a replica

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an export, a column was widened and used. The import stopped the sink, which had tried to narrow the column again.

**Cause.** A refill first replays the changes since the export, so the replica had to undo every DDL since then.

**Fix.** A replica keeps only present rows, so its refill begins at the time of the import. It is refilled even if it began with no snapshot. Other destinations keep the replay, since their readers may want every change.

**Cost.** A replica that began with no snapshot gets all rows at an outdated import.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs`.
