# A quiet log kept the disk from a transaction

**Found by** an independent model-run test of the core.

**How it showed.** The log kept 180 MB of a 256 MiB disk for a paused subscription. A replica retried a transaction of 50 MB for ever: "the disk limit is reached".

**Cause.** The log gave way only when it had a block of its own to write, which a quiet store never brings.

**Fix.** Any other user of the disk that finds the limit reached, or the file system full in mid-file, has the log give up a file and tries again.

**Cost.** That write waits for the removal. Readers of what was evicted go to the store, as they did under traffic.

**Test.** `TestAQuietLogGivesWayToOtherUsersOfItsDisk` in `internal/capture/changelog`. No test fills the file system for this.
