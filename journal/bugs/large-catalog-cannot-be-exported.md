# A catalog within every limit could not be exported

**Found by** an independent model-run test of streams and limits.

**How it showed** With five subscriptions of 900,000 prefixes, `export` needed "about 1.2 GiB of memory, and the puller has 870 MiB left".

**Cause** The export was one reply. Reading the way back found two more walls: the command read no file over 1 GiB, and cut an import by bytes alone, though a short range takes far more memory than its bytes. Exports also lacked the scan cap.

**Fix** A request may ask for a page, by name, and the command does. Each page is as fresh as a whole export was, and subscriptions do not depend on each other, so pages need no common moment. A request without `after` still gets everything or a refusal, since an older caller would take a page for the whole. An import is cut at a million ranges too, reads up to 4 GiB, and restores the scan cap if none is set.

**Test** `TestALargeCatalogIsExportedInPages`, `TestAnExportHasTheScanCap` and `TestAnImportOfManyShortRangesIsSplitAndEndsWithTheClustersState`.
