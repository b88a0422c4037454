# A watermark came again over a table that had just been emptied

**Found by** a model's reading, during an independent test of the sinks.

**How it showed.** Only in a test of the stream. A consumer empties a table for a schema change, and reconnects before the next checkpoint. It got its `last_watermark` again, while that table's rows were still to come.

**Cause.** A checkpoint precedes each schema change, and the lowest watermark that a stream may send is the consumer's last.

**Fix.** That one is withheld if the next timestamp has a schema change that scans, or may have one.
Never repeating any watermark would be simpler. But a replica that restarts just below any DDL would then lose its own.

**Cost.** A sink that restarts just below such a DDL shows no watermark a moment sooner.

**Test.** `pipeline.TestAWatermarkIsNotRepeatedOverRowsThatMayHaveBeenEmptied`.
