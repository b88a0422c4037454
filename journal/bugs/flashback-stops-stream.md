# A flashback's rows were read under the definition that it brought back

**Found by** an independent model-run test of imports, flashbacks and moves.

**How it showed.** A flashback undid a new member of an `ENUM`, and a row that used it. Consumers stopped at that row's delete. Replicas also stopped where a column narrowed while they still had the wider value.

**Cause.** The definition and the rows go back in one commit, and the schema change comes first. Neither order would do: the old values fit one definition, and the new values the other.

**Fix.** The table is [replaced](flashback-leaves-column-empty.md), and the stream leaves out that commit's changes of it, for which the scan stands in. The same holds for a dropped or truncated table that returns.

**Cost.** A consumer gets a snapshot in place of those changes.

**Test.** `pipeline.TestAScanStandsInForTheChangesOfAFlashback`, and `TestACopyFollowsAFlashbackOverADDL` in `test/tables`.
