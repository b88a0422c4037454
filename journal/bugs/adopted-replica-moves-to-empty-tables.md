# An adopted replica was moved to empty tables under a watermark

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A replica that had taken over from TiCDC was moved to an empty database, with `adopt=true` still in its URI. It showed a watermark over only the later rows.

**Cause.** A move sent a snapshot only if the subscription had had one, and the new server was adopted on trust.

**Fix.** A move to a replica sends all rows, unless the command has `--changes-only`.

**Cost.** A scan of every table at such a move.

**Test.** `catalog.TestAMoveFillsAReplicaThatBeganWithNoSnapshotThoughItsHistoryIsGone`.
