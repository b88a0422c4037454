# A compacted Iceberg snapshot had the columns of a later time

**Found by** a model's independent check of what a lake shows under faults.

**How it showed.** A compaction ended after a `DROP COLUMN`. Its snapshot had the watermark from before that, and lacked the column.
The manual's rule for joins also picked it over later rows, since it said "the last snapshot whose watermark is no later", and a compacted one is added behind later ones.

**Cause.** Every snapshot is published with the table's present schema.

**Fix.** A compaction that a change of columns has overtaken gets no snapshot of its own. Its files still serve the head, and the tag moves with the next. The manual now says "the highest watermark".
Giving it the schema of the snapshot that it compacted was tried, but that one may have expired.

**Test.** `iceberg.TestACompactionThatADDLOvertakesIsNotShownWithTheNewColumns`.
