# An Iceberg table whose columns somebody had altered passed `verify`

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** A column was dropped and added again in Spark. Readers had NULL in every row, under a moving watermark.

**Cause.** The sink and `verify` compared only the snapshot's id.

**Fix.** Each inspection commits whatever the catalog lacks of the sink's schema and names. The files are intact, so no rescan is needed. `verify` demands that the current schema be the shown snapshot's.

**Test.** `iceberg.TestAlteredColumnsFailVerifyAndAreSetBack`.
