# After a restore, markers' numbers were used again by an import, or by a part that had ended

**Found by** an independent model-run test of [the fix that fills lost numbers](restore-reuses-marker-numbers.md).

**How it showed.** A reader who went on from its last marker lacked 12 to 35% of the rows, under fresh watermarks. In one case a folder and an export came from the same backup. In the other, two parts became one, the folder was restored, and there were two again. The folder itself was right.

**Cause.** The highest number was only a field of the part's receipt, and went whenever that was replaced: by an export's, by the other parts' once its own had ended, or by that of a consumer who stood in for the sink.

**Fix.** The numbers are now the highest that the catalog has seen for each part number, whatever is due (`entry.markerNumbers`). A delete leaves them in its tombstone, and an import takes the higher of those and the export's.
If the catalog has lost them too, [the witnesses know](marker-numbers-lost-with-etcd.md).

**Cost.** A head keeps a few bytes for each part that has ended, until the sink moves.

**Test.** `catalog.TestOnlyAMoveForgetsTheMarkersNumbers`.
