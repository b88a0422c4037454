# A sink with 100 changes in place made the whole export impossible to import

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After 100 acknowledged adds, the import failed with "101 changes that are not acknowledged".

**Cause.** The refill is one more edit, and nothing made room for it.

**Fix.** The import merges the oldest edits, whether or not they are acknowledged.

**Test.** `catalog.TestASinkWithAsManyChangesAsAreAllowedIsImported`.
