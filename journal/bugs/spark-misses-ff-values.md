# Spark found no row for a value that begins with 16 bytes of 0xff

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** Each of 28 filters on such values gave too few rows, with no error. A full read had them all.

**Cause** parquet-go v0.32 cuts a page's upper bound to 16 bytes and adds one. If all are `0xff` nothing can be added, and it kept a bound below the value.

**Fix** v0.34.2 keeps the whole value in that case. Turning the cut off would have put two whole values in the index of every page.

**Test** `TestAPagesBoundsHoldForBytesThatCannotBeRoundedUp`.
