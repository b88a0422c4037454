# A MySQL table with a `DOUBLE(20,16)` must be altered before it is adopted

**Found by** an independent model-run test of [the fix for scaled doubles](scaled-double-key-misses-delete.md), which caused it.

**How it shows.** The table has the source's very type, and is refused for lacking a `double`. The error's remedy is to alter it.

**Cause.** The sink drops a scale of over 15, to which MySQL cannot round exactly. Adoption alters collations and nullability, but no type.

**Open.** Left to try: drop the scale in the adoption, and scan the table, since its rows may be rounded already.

**Test.** `test/replicas.TestRules`, "a table with the source's long scale is adopted", expected to fail.
