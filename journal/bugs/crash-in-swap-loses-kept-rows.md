# A crash during a swap deleted an archive's kept rows in OpenSearch

**Found by** an independent model-run test of [the archives' moves](../archive-notes.md#redis-and-opensearch), which caused it. No release has it.

**How it showed.** The puller was killed while two tables' rows changed places. All 2,500 kept rows of one were gone.

**Cause.** The successor finished the move and undid it, at one version. The first had deleted by a query, which leaves each delete one version higher. The server refused the returning rows as stale, which passed for success, and their source was then deleted. The conformance suite's indexes forget deletes at once, and so hid it.

**Fix.** A move deletes each row at its own version, and fails at any conflict, before it has deleted anything that is not copied.

**Test.** `tables.TestOpenSearch/moved`.
