# A snapshot read rows from another store's node

**Found by** a model that replayed other projects' bug reports.

**How it showed.** A node died, and one of a store that was set up alike took its address. About 7,400 of 18,000 rows came from it, under a watermark.

**Cause.** Only registrations named the cluster, and TiKV checks only requests that do.

**Fix.** Every peer now [proves its cluster](../identity.md).

**Test.** `store.TestNothingIsReadFromAnotherStoresNode`, and `test/identity_test.go`.
