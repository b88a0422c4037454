# A restart ended an empty puller's wait for a witness

**Found by** an independent model-run test of [the first fix](empty-puller-serves-restored-pd.md).

**How it showed.** The puller was restarted 3 s into its wait, and then served the restored PD.

**Cause.** While it waited it had listed itself and written notes, so it came back with what looked like a recent memory. That gap was seen while the first fix was written, and wrongly judged too small to close.

**Fix.** Its listing says that it is still waiting, and why. A restart begins the 75 s again.

**Test.** `TestAfterPDIsRestoredAPullerWaitsForPeersThatTheBackupDoesNotListAsRunning`.
