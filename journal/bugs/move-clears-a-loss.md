# A seek or move with no snapshot cleared a loss of data, and mended nothing

**Found by** reading the code.

**How it showed.** After the store had lost some keys, `update --sink --changes-only` made the subscription run again over a copy that still had them.

**Cause.** Any seek cleared the failure.

**Fix.** Such a move is refused. A seek with no snapshot owes every row, if the copy has had a snapshot.

**Test.** `catalog.TestASeekAfterALossOfDataOwesEveryRow`.
