# A stream fails for good if its puller's disk loses the changes that it holds

**Found by** a model's reading of the sequencer, and shown by a unit test.

**How it showed.** Changes that waited for a schema change could not be read back. The stream ended with `UNKNOWN`, at which clients do not reconnect. Nothing was lost.

**Cause.** The disk's error had no code.

**Fix.** It is `UNAVAILABLE`, as for the changes that wait for a transaction's watermark.

**Test.** `pipeline.TestAStreamWhoseDiskLosesItsChangesMayBeTriedAgain`.
