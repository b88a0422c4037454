# A row with a substituted key outlived its delete

**Found by** an independent model-run test of the replicas.

**How it showed.** After `substitute=true` was taken off, a row with `-infinity` in its key stayed when the source corrected the date.

**Cause.** The sink dropped the delete of any key that it could not write at present.

**Fix.** A key is sought by its substitute, whatever the URI says.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "substitutes merge no keys, and outlive no row".
