# A rescan emptied a table that people were reading

**Found by** an independent model-run test of the manual's remedies.

**How it showed.** A table of 4,000 rows, none of which had changed, fell to 280 while it was scanned again. Its watermark was null, but few queries look at that.

**Cause.** The sink committed a `Clear` as deletes, long before the rows had come.

**Fix.** It [overwrites first, and sweeps afterwards](../overwrite-and-sweep.md).

**Test.** `sinks.TestOperatingPostgres` plays each cause of a reload. `test/postgres/sweep_test.go` has the crashes, parts and unique values.
