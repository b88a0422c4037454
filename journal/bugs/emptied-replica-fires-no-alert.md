# A replica that lacked rows said that it was delivering

**Found by** an independent model-run test of upgrades and operations, by reading.

**How it showed.** After somebody had emptied a table, the replica had no watermark until a rescan. Its sink said `delivering`, so no alert asked for one.

**Cause.** The writer reported the lack once, as a passing error, and the same flush then counted as progress.

**Fix.** After each flush the sink asks its writer for a flaw (`destination.Watchful`). While there is one, the part is `retrying`, and its error names the remedy.

**Cost.** None. Rows are still written meanwhile.

**Test.** "a table that somebody has emptied is filled again" in `tables.TestReplicas`.
