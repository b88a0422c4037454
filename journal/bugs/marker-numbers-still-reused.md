# After a restore, markers' numbers are used again by an import, or by a part that had ended

**Found by** an independent model-run test of [the fix that fills lost numbers](restore-reuses-marker-numbers.md).

**How it showed.** A reader who went on from its last marker lacked 12 to 35% of the rows, under fresh watermarks. In one case a folder and an export came from the same backup. In the other, two parts became one, the folder was restored, and there were two again. The folder itself was right.

**Cause.** The highest number is kept with the part's acknowledgement. An export has only that of its own time, and a part that has ended forgets it.

**Open.** Nothing was tried. Left to try: keep the numbers of ended parts, and on an import take the higher of the export's and the deleted subscription's. If etcd is lost too, only the reader knows them.

**Test.** `catalog.TestAPartThatComesBackKnowsTheMarkersNumbersThatItHasUsed`, which is expected to fail. The import has none.
