# A column that a flashback brought back stayed empty

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** After `DROP COLUMN` and a `FLASHBACK CLUSTER` to before it, a replica had NULLs where the source had its old values.

**Cause.** The returning column was taken for `ADD COLUMN`, which brings no rows.

**Fix.** A definition whose `update_timestamp` falls has gone back. If it differs, its table is emptied and scanned, and the change says `replaced`. A rule about columns' ids was rejected, since it would miss [narrower types](flashback-stops-stream.md).

**Cost.** A flashback over any DDL of a table reloads it.

**Test.** `schema.TestADefinitionThatGoesBackReplacesItsTable`, and `TestACopyFollowsAFlashbackOverADDL` in `test/tables`.
