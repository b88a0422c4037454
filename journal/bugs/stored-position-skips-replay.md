# After an outdated import, a consumer's stored position skipped the replay

**Found by** the history check, in seed 31042.

**How it showed.** A subscription that takes only changes was exported, sought back, deleted and imported. Its consumer kept its copy and gave a position from before the seek, which the import had made valid again.
The seek had gone behind the creation of its tables, so the copy had dropped them, and 97 rows never came again. With keys, the replay's old values would stay over newer ones.

**Cause.** The import took the acknowledged positions back behind the replay, but not those that consumers store. And the ledger had no record of a seek or a change of parts that went behind no acknowledged position, although a copy can be ahead of that.

**Fix.** The ledger records every seek and change of parts. An import keeps the last one's stamp and the lowest start, and later exports carry both.
A consumer's position of an earlier epoch resumes from that start, or from the acknowledged position if that is later. Peeks have no copy, and a sink stores its position with what it writes, so theirs stay.
So does that of a batch, which the Go client now marks, since each of its changes must be applied once.

**Cost.** A consumer that stores its position with its rows without `Batches`, and stored nothing of the replay, gets those changes twice. Its position does not say so.

**What failed.** Listing every seek among the replays. Their list is bounded, so many seeks to the present sent acknowledged positions further back than they needed.

**Rejected, by reasoning alone.** Refusing the position. The consumer would then resume from the acknowledged one, which may be earlier still.

**Why the model missed it.** `test/editions` empties the copies after such an import, and seeks with a snapshot.

**Tests.** `leg.TestAStoredPositionGoesBackBehindAReplayThatAnImportCutShort`. The history check had demanded that the stream open just at the position. It now demands that it go back, whether or not the copy shows the harm.
