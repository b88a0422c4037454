# A return went unnoticed if PD was slow at that moment

**Found by** an independent model-run test of [the mend at a takeover](unpaused-return-freezes-consumer.md).

**How it showed.** PD froze for 1.5 s as a consumer came back to a cluster where it was never paused. It got the old epoch, and its copy froze.

**Cause.** A takeover must work without the store, so it gave up on the notes. Nobody asked again, and the next acknowledgement hid the return.

**Fix.** Such a takeover stores, in its own write, how far the consumers had read. The upkeep, or any later takeover, judges by that once PD answers. A mend then ends the stream as an import does.
Refusing the takeover was rejected, since every cluster would pay for it in an outage of PD.

The first fix kept the positions in the puller's memory, so a puller that stopped before PD was back took them with it.

**Cost.** One more write to etcd for each subscription whose consumer came during the outage.

**Test.** `catalog.TestAReturnIsMendedOnceTheStoresNotesCanBeRead`, `TestAReturnIsMendedThoughItsPullerDiedBeforeItCouldAsk` and `TestATakeoverThatCouldNotAskMendsNothingForOtherConsumers`.
