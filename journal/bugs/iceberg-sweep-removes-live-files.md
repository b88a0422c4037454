# Iceberg's sweep removed the files of live snapshots

**Found by** an independent model-run test of the Iceberg sink, and the second case by reading.

**How it showed.** A puller got the same folder by another path, and its first flush deleted every snapshot's files, a tagged one's too. The same followed at once if the catalog did not have the table.

**Cause.** A list under another prefix counted as missing, and a missing list marked nothing.

**Fix.** Marking goes by a file's own name. A list that may lie elsewhere fails the sweep. A table is swept only once the catalog has had it for `retain`.

**Cost.** What a first load's compactions leave stays for `retain`. A table that somebody renames in the catalog still loses its files after that, since the sink cannot tell that from a drop.

**Test.** `iceberg.TestASweepSparesSnapshotsThatHaveAnotherPath` and `TestTheFilesOfATableThatLeavesTheCatalogStayForRetain`.
