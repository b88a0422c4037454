# A bucket that was restored under a running sink got a hole

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** The markers were 1, 3, 4, 5 and 6, each with a watermark. A row was missing, one was stale and a deleted one was back.

**Cause.** Only a new writer read the chain. A running one added the next number from memory, and outlasts an outage on purpose.

**Fix.** Before it adds a marker, a writer checks that its last one is there, and all of the new one's files. If not it starts again, and so catches up.

A failover could still come between the check and the write, so it looks once more afterwards. A missing predecessor alone proves nothing then, since readers may delete it. The marker is withdrawn only if an older one is there.

Each marker costs three more reads and a listing, in one more round trip. An idle writer notices a restore only at its next marker.

**Second fix.** Three cases were left, all of a restore within that one round trip: a backup from before the part's first marker, a writer that dies before it has looked, and a backup that has the predecessor but not the new files. The third was found while reading the code for the others.
Each looks just like a reader who has loaded and deleted things, and withdrawing a sound marker would lose rows. So the evidence must be something that a restore brings back, and that no deletion can imitate.

Once a marker's files are stored, the writer leaves an empty file, its *intent*, and then checks the chain's end. A backup that lacks anything the marker needs has only older intents, or only `_fairfeed-intent`, which is as old as the place's name.
Whoever reads the chain's end, the writer, its successor or another part, passes over a marker that has no intent and lacks its files or predecessor. If a reader has deleted all the intents, markers are trusted as before.

A file that merely says "this chain has begun" was rejected: it misses the third case, and its absence may be a reader's doing. One file that is overwritten was rejected since a late request could set it back.

It costs a write, a read and a delete for each marker, and one more round trip. Old intents go at every 32nd marker. At first each went at the next, which would often have failed a copy of a live place with a missing file. A backup from before this release has no intents, so after its restore only a writer that lives to look withdraws its marker, and only above a gap.

**Test.** `files.TestAWriterAddsNothingToAPlaceThatWasRestoredUnderIt`, `TestAMarkerOnItsWayDoesNotStayInARestoredPlace`, `TestAMarkerStaysWhateverOlderOnesAReaderDeletes` and `TestTheNewestMarkerStaysWhateverElseAReaderDeletes`.
