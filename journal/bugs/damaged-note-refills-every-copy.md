# One flipped bit in a data directory refills every copy

**Found by** an independent model-run test of the feed.

**How it showed.** A puller restarted with a bit flipped in a note's count. It reported a restore of PD's etcd, and every subscription got all its rows again.

**Cause.** Notes had no checksum, and the highest count was believed.

**Fix.** A note begins with a CRC-32 of the rest, as a field that `f4bab5e9` ignores. It comes first so that no damaged length can swallow it. A note that fails it is logged and ignored, and those with none are believed and written again. It costs five bytes a note.

**Test.** `TestNoFlippedBitOfANoteIsBelieved`.
