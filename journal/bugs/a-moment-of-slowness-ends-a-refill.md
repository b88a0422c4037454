# A moment of slowness threw a nearly finished refill away

**Found by** a full-size run of [history-larkspur.yaml](../scenarios/history-larkspur.yaml), seed 7102.

**How it showed.** Two legs were cancelled 14 and 16 s into their refills, and 37,800 shards were read again at another puller. No row was wrong.

**Cause.** A piece left a puller that read the store for it at the first probe that called the puller slow. One that reads history at full speed can be half a second late for a moment.
No log says why those legs moved. That is the only rule that takes a piece from one read of the store to another, between pullers that answer.

**Fix.** The piece bears the slowness for as long as the read had taken before it. So it loses at most about twice what the better choice would have.

**Cost.** A piece leaves a puller that really limps later, by up to the age of its read.

**Test.** `merge.TestAPieceBearsASlowPullerForAsLongAsAMoveWouldThrowAway`.
