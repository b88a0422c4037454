# After a move to another etcd, a subscription could start before a known loss

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A seek to before the loss gave a watermark after 15 of the 20 rows of that time.

**Cause.** Only the catalog's own etcd had the records of losses.

**Fix.** PD's etcd has them too, and a start in the past reads both. Carrying them in exports was not built, since that would miss a second cluster and a restore. The shared records do not count as judged, so each cluster still fails its own subscriptions.

**Test.** `catalog.TestNothingStartsBeforeALossThatAnotherCatalogHasSeen`.
