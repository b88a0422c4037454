# A store's error could put a withheld row's key in a status

**Found by** a model's review of [sealed positions](../sealed-positions.md). It was shown with a fake node, since the stand-in gives no such error to a reader.

**How it showed.** A node refuses a read, and names the key that it failed at. The text went whole into the subscription's status, which its consumer may read, though a `--where` withholds that row.

**Cause.** Pages, previous values, versions and locks each passed on the store's text in a way of their own.

**Fix.** All keep only an error's first words, which name its kind. A table's key ends those words in any spelling: it begins with `t\x80`, or with digits in hex.

**Cost.** The key and the numbers are now only in the node's own log, and for locks in what the client library logs at the puller.

**Test.** `tikv.TestAStoresErrorKeepsItsKindAndLosesItsKey`. Without the fix all 18 of its errors have the key.
