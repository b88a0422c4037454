# A name that the catalog refused, or had already, stopped an Iceberg sink for good

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** gh-ost's `_orders_gho`, or somebody else's table, stopped every table. A route, an exclusion and a drop changed nothing.

**Cause.** Each start loaded every stored name before the stream could say that the table had gone, and a drop had to load it too.

**Fix.** Only a publication fails for a refusal, after the other tables' have been made. The drop of a table that was never shown holds up nothing.

**Cost.** A name that the catalog refuses with other than 400 stays in the state, and is asked about at each flush.

**Test.** `iceberg.TestARouteMendsAClashOfNames` and `TestARefusedNameHoldsUpOnlyTheWatermarkAndOnlyWhileItsTableLasts`.
