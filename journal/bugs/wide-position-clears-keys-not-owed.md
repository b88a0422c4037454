# A plain consumer's large position cleared keys that the acknowledged one did not owe

**Found by** an independent model-run test of changes in place, with a plain gRPC consumer that kept a copy.

**How it showed.** 30,000 prefixes were added or rescanned among others. The consumer got `Clear` for a prefix that the change had not touched, and crashed. At its next watermark it had 32 of those 800 rows.

**Cause.** [A position of over 1 MiB is widened](position-outgrows-grpc-limit.md), and a stream clears the keys that its position owes. But the acknowledged position is summarized by another rule, and within a session it never owes more. So it did not owe the keys that were cleared.

**Fix.** Such a position says that it is widened, and whether its stream had already sent its `Clear`. If so, the next stream clears only what later changes ask for. If not, as in the replay before a rescan, it clears only what the acknowledged position owes too.
The other keys are still scanned again, which does no harm.

Letting the acknowledgement owe more would not have been enough, since the crash can come before it. [A late acknowledgement still lost rows](late-ack-drops-cleared-keys.md), so that rule has been replaced.

**Tests.** `catalog.TestAWidenedPositionClearsNoKeyThatTheAcknowledgedOneDoesNotOwe` and `merge.TestAPositionSaysThatItIsWidenedAndWhetherItsKeysWereCleared`.
