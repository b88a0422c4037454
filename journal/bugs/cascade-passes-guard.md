# One sink's deletes cascaded into another's table, which stayed whole

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** `orders` referred to `customers` with `ON DELETE CASCADE`. A change of `customers`' parts emptied `orders` under a current watermark. A table that was a partition could be emptied through its parent.

**Cause** The guard let through all that ran in any sink's session, and a cascade runs in the session that causes it. Statement triggers fire only for the table that a statement names.

**Fix** The guard also demands a trigger depth of 0. Naming the table in the session's setting was rejected: it misses a cascade within one table, and would lock out older pullers during an upgrade. A writer replaces an older guard before it checks the table's shape, because the table that it then refuses is the one in danger. Tables with such a foreign key, a parent or a child are refused, and the last two lose their watermark. A rule that redirects one sink's statement to another sink's table runs at depth 0, so [rules are refused](rule-redirects-delete.md).

**Test** `TestOneSinkCannotChangeAnothersRows`, `TestATableWhoseRowsOthersWouldChangeIsRefused`, `TestATableThatBecomesAPartitionLosesItsWatermark`.
