# An archive kept a truncated partition that it did not skip

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** With `--skip delete`, `TRUNCATE PARTITION` removed nothing.

**Cause.** That change asks for a scan, and so passed for a reload.

**Fix.** The change names its statement. See [the rule](../archives-keep-everything.md).

**Test.** `TestOnlyATruncateOrADropIsARemoval`, and the chapter "purges" of `TestEverySinkConforms`.
