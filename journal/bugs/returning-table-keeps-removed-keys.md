# A table that got its sink back kept keys that were removed meanwhile

**Found by** an independent model-run reading of the catalog.

**How it showed.** A table's sink was removed, keys were removed, a consumer acknowledged that, and the subscription was sought with a snapshot. Given the sink again, the table kept the removed keys under a watermark.

**Cause.** A snapshot deletes leftover keys only if the subscription has a destination. A removed sink was remembered by its identity, and a table has none.

**Fix.** A subscription that keeps [receipts](../receipts.md) has a destination too.

**Test.** `test/sinks.TestNoOperationHidesARestore`, "a consumer that took a removal".
