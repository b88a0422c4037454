# Letting one more column out emptied a live copy

**Found by** an independent model-run review of the design, by reading, and then an independent model-run test of Iceberg.

**How it showed.** Iceberg's readers got a twentieth of a table for its whole reload. Redis, OpenSearch and webhooks lost its rows at once. So did any other table that was loading.

**Cause.** One flag for the whole subscription said that new rules might withhold something, and any change of columns, conditions or tables set it.

**Fix.** The comparison of the rules names the tables that they narrow, and only those lose their rows at once. Iceberg stores that for each table until its reload ends.

**Test.** `tables.TestRedis/widened` and `/narrowed`, and `iceberg.TestOnlyANarrowedTableIsShownWhileItLoads`.
