# Kafka sent a watermark between a route's deletes and its rows

**Found by** an independent model-run check of the sinks' copies under random commands.

**How it showed.** With etcd 50 ms away, `update --route` gave the deletes, a watermark over no rows, and then the rows.

**Cause.** The writer asked for a rescan, ignored that this had begun an epoch, and went on with the former epoch's stream.

**Fix.** `Part.Secure` ends the turn before any delete ([a list's rule](../securing-rows.md)).

**Test.** The chapter `crowds` of `tables.TestEverySinkConforms`, and `kafka.TestAListOfTablesDeletesRowsOnlyOnceTheyAreOwed`.
