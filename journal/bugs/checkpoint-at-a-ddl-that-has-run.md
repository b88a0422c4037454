# A replica from TiCDC stopped at a checkpoint whose DDL had run

**Found by** an independent model-run test of [the fix of the opposite case](from-ticdc-changes-meanings.md).

**How it showed** TiCDC was paused just after `ADD COLUMN`. The replica stopped with "Duplicate column name", and likewise at most other DDLs. Nothing was lost.

**Cause** TiCDC's checkpoint is the DDL's timestamp both before and after it has run that. The stream begins one lower, and the sink adopted the tables as of then.

**Fix** The sink adopts nothing until it has seen the stream's next step. If that is a DDL, it compares the tables with both definitions. Tables that fit both have had what the DDL added, and still have what it dropped.
A `TRUNCATE` is run again, and its later rows follow. After a swap of names nothing shows which it is, so those tables are scanned.

**Cost** That scan.

**Test** `TestAReplicaGoesOnFromACheckpointAtADDLWhetherOrNotThatHasRun`.
