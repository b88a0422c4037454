# A late acknowledgement dropped keys that a widened position had cleared

**Found by** an independent model-run test of [the fix for such positions](wide-position-clears-keys-not-owed.md). The loss is older than that fix.

**How it showed.** A plain consumer acknowledged each checkpoint a few seconds after it came. A few keys were rescanned and delivered, and at once 30,000 prefixes around them. The consumer got a second `Clear` for the first keys, and crashed. At its next watermark it had 402 of 800 rows.
It had all of them if the first rescan was acknowledged before the second began.

**Cause.** A widened position cleared what the acknowledged one owed too (`Resumption.surelyOwed`). But an earlier checkpoint of the session may still be acknowledged, and pays those keys off. Within a session they are never owed again.

**Fix.** A widened position whose stream has yet to clear carries its origin: the last position that said exactly what needs a clear. Such a stream reads no page, so the next one clears the origin's keys and what the edits since have asked for.
The earlier rule is left for positions that have no origin, and for an origin from before a forgotten edit. Only an acknowledgement from within the replay lets such an edit be forgotten, and earlier checkpoints are ignored after it.

The first attempt applied both rules. The model of editions then showed that the earlier one also cleared too little: a copy that was restored from a backup kept rows that a rescan should have removed, since the acknowledged position no longer owed them.
It also showed that the origin must go back with a position that a change of parts takes back.

**Cost.** Such a position can take 2 MiB in place of 1, if the one before it was itself close to that.

**Tests.** `catalog.TestAWidenedPositionClearsNoKeyThatALateAcknowledgementPaysOff`, `TestAWidenedPositionFromABackupClearsWhatOnlyItOwes` and `editions.TestCopiesStayExactWhenPositionsAreWidened`. The model does not reach the late acknowledgement in its default seeds.
