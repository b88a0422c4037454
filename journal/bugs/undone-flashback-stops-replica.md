# A flashback that undid another passed for a DDL

**Found by** an independent model-run test.

**How it showed.** Duplicates were mended, and a unique index added. One flashback went to before that, and a second to just after it. The replica built the index over the old rows, and stopped.

**Cause.** A flashback was known only by a definition's `update_timestamp` falling. The second raises it.

**Fix.** A DDL sets that field to the start of its own transaction, or leaves it. So any other new value below that start is a flashback too. Every puller sees the same start in the change itself. Comparing with the commit of the definition before would not do, since a puller that loaded that from a scan does not know it.

**Cost.** That TiDB sets the field so was not checked against a real one. A DDL that set an earlier time would cost a needless scan of its table, and no row.

**Test.** `TestACopyFollowsAFlashbackOverADDL` in `test/tables`.
