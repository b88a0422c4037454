# An archive stopped at a new key that its kept rows broke

**Found by** the history check, with `--skip delete` at a replica.

**How it showed.** The source deleted a row, inserted its id again, and made that column the primary key. The replica had both rows, so the server refused the key for good.

**Cause.** An archive had no unique index but its key, and that key could come later. The source checks a new key, or a `NOT NULL`, only against the rows that it still has.

**Fix.** An archive's table that has rows gains neither. The index is built, and is not unique. Setting the table aside would have needed a scan, and divided its history.

**Cost.** Under a key that came later, a row no longer replaces a deleted one.

**Test.** `TestReplicas`, "an archive gains no constraint that its kept rows may break".
