# A restore took a replica past a rename that had stopped it

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** A replica had stopped before the rename of a table that it named. After a restore of PD's etcd it dropped the table, and showed a fresh watermark.

**Cause.** The replica's jump to the present was checked only under rules that withhold, though every subscription to tables has stops.

**Fix.** A stream that has been moved on first checks the DDLs in between, with the code that streams use, and stops at the same place.

**Test.** `tables.TestAnImportPassesTheGuardsOfASeek`.
