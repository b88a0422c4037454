# An upgrade from `ef3b092d` emptied a webhook's copy, and undid edits at a replica

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** A receiver that applies requests in order had no rows after its first reload, since the `clear` now followed them. A value that had been masked at a replica was overwritten by the audit within a minute.

**Cause.** Both defaults changed for existing sinks too, and only the changelog said so.

**Fix.** The catalog notes when it left format 3, and an export's format tells the same. A sink from before then runs with `late-clears=false` and `audit=false`, unless its URI says otherwise. Its stored URI stays as it is.

**Cost.** Nothing tells such a sink from a later one in a catalog that `5f0f7990` has already raised. There it keeps the behaviour that it has had since.

**Test.** `catalog.TestASinkFromBeforeTheAuditKeepsItsDefaults` and `tables.TestAnImportPassesTheGuardsOfASeek`.
