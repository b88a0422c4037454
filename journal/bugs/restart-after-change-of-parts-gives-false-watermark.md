# After a change of parts, a restart brought watermarks before the copy was exact

**Found by** an independent model-run test of the clients.

**How it showed.** Two parts that shared a database became one with `--changes-only`. After one batch and a restart, 17 batches had a watermark while the other old part's later rows were in the copy.

**Cause.** Watermarks were withheld up to the change only for a position from before it. The first checkpoint is of the new edition, at the old timestamp.

**Fix.** Every stream withholds them until it has passed the last change of parts by a minute, or reached the moment at which it opened. The minute is the longest that an old part's lease can last.

**Test.** `leg.TestWatermarksAreWithheldAfterAChangeOfPartsHoweverOftenTheStreamOpens`.
