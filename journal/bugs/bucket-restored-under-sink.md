# A bucket that was restored under a running sink got a hole

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** The markers were 1, 3, 4, 5 and 6, each with a watermark. A row was missing, one was stale and a deleted one was back.

**Cause.** Only a new writer read the chain. A running one added the next number from memory, and outlasts an outage on purpose.

**Fix.** Before it adds a marker, a writer checks that its last one is there, and all of the new one's files. If not it starts again, and so catches up.

A failover could still come between the check and the write, so it looks once more afterwards. A missing predecessor alone proves nothing then, since readers may delete it. The marker is withdrawn only if an older one is there.

Each marker costs three more reads and a listing, in one more round trip. An idle writer notices a restore only at its next marker.

**Open.** A restore within that one round trip, to a backup from before the part's first marker, looks just like a reader who has loaded and deleted everything. Withdrawing the marker then would empty a sound chain, so it stays, and lists missing files. So does a stray marker whose writer dies before it has looked. `TestAMarkerOnItsWayDoesNotStayInAPlaceThatIsRestoredToBeforeItsFirst` is expected to fail.

**Test.** `files.TestAWriterAddsNothingToAPlaceThatWasRestoredUnderIt` and `TestAMarkerStaysWhateverOlderOnesAReaderDeletes`.
