# An Iceberg table that was dropped while it loaded was shown without its files

**Found by** a model's reading of the Iceberg sink.

**How it showed.** A unit test then showed it: the table was published with a watermark, and lacked the files written before the drop.

**Cause.** A drop was noticed only by a missing snapshot, and a table that is loading may have none.

**Fix.** A first publication lists the folder, and so does each sweep. A missing file has the table filled again.

**Test.** `iceberg.TestATableThatIsDroppedWhileItLoadsIsNotShownWithoutItsFiles`.
