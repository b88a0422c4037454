# A MySQL table with a `DOUBLE(20,16)` must be altered before it is adopted

**Found by** an independent model-run test of [the fix for scaled doubles](scaled-double-key-misses-delete.md), which caused it.

**How it shows.** The table has the source's very type, and is refused for lacking a `double`. The error's remedy is to alter it.

**Cause.** The sink drops a scale of over 15, to which MySQL cannot round exactly. Adoption alters collations and nullability, but no type.

**Fix.** Adoption drops the scale. The server's rounding errs by less than 2e-16, so it cannot have altered a value of 2 or more. If rows stay that have a smaller one other than 0, there is no watermark until the table is rescanned, and the sink says so.

**Cost.** One rewrite of the table, and with no snapshot perhaps that rescan.

**Test.** `test/replicas.TestRules`, "a table with the source's long scale is adopted" and "a value that a long scale may have rounded needs a rescan".
