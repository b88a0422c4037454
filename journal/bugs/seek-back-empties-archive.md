# A seek back or a takeover emptied an archive

**Found by** an independent model-run test of the replicas.

**How it showed.** With `--skip delete`, a seek back over a repartitioning truncated the table. So did a takeover across a `DROP` and a `CREATE`, with `--skip drop`.

**Cause.** The replica took other ids for a `TRUNCATE`, whether a list or several merged DDLs had brought them.

**Fix.** It destroys only for a removal that the stream has named. See [the rule](../archives-keep-everything.md).

**Test.** `test/replicas.TestRules`, "other ids in a list are no TRUNCATE, and a table that it lacks is no DROP", and "a TRUNCATE that is replayed destroys no later row". The chapter "purges" of `TestEverySinkConforms` tries every sink.
