# A replica kept its watermark after somebody truncated a table

**Found by** an independent model-run test of earlier suspicions.

**How it showed.** One row of three, under a fresh watermark.

**Cause.** The sink never looked at its tables.

**Fix.** The progress lists the tables that have rows. The sink looks into one before it writes to it, and into 16 others at each commit. If one is empty, the watermark stays away until a rescan, which the status names.

**Cost.** Up to two small queries for each table that a commit writes, and 16 more. A paused sink notices nothing, and other writes still need `verify`.

**Test.** `test/replicas.TestRules`, "a table that somebody has emptied has none until a rescan". `TestReplicas`, "a table that somebody has emptied is filled again".
