# A table that was rotated while it was left out has its kept rows replaced

**Found by** a model's reading of the archives' notes, and shown by the test below.

**How it shows.** Remove a table from an archive's rules, rename it at the source, create another of its name, and add that. Its rows replace the kept ones of the same keys, as after a `TRUNCATE`.
By reading, that holds for replicas and topics as it does for the readers of files, which still have the rows on disk. Redis and OpenSearch [set them aside](list-takes-a-later-table-for-a-successor.md). A webhook's receiver is likewise told of no rotation that a seek skips.

**Cause.** A departure is noted only by a stream or a seek that follows the table.

**Open.** No fix has been tried. The rule of Redis and OpenSearch should do for all: a later table goes on in another's rows only if a schema change has said so.

**Test.** `TestEverySinkConforms/a_rotation_while_left_out` is expected to fail.
