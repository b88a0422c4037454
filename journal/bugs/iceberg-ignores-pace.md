# Iceberg never passed a bucket that was throttled, slow or behind a limit

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** The same file of 5 MB met a limit of 1 MiB for ever. With three writes in ten throttled, 150 tables never committed.

**Cause.** The sink did not use its part's pace, and one failed call ended the attempt.

**Fix.** Files of rows and of deletes end at the pace's size, and are uploaded by the file sink's function. Manifests are divided to suit. Other calls are repeated for about 20 s, and so is a table's publication at a busy catalog. A file that exists after a lost reply counts as written.

**Cost.** Files that were cut small stay so. A state, a table's metadata and a single row cannot be divided.

**Test.** `iceberg.TestFilesFollowThePace`, `TestAFlushOutlastsABusyCatalogAndLostReplies` and `files.TestAPatientPlaceRepeatsOnlyWhatMayPassLater`.
