# A return went unnoticed if PD was slow at that moment

**Found by** an independent model-run test of [the mend at a takeover](unpaused-return-freezes-consumer.md).

**How it showed.** PD froze for 1.5 s as a consumer came back to a cluster where it was never paused. It got the old epoch, and its copy froze.

**Cause.** A takeover must work without the store, so it gave up on the notes. Nobody asked again, and the next acknowledgement hid the return.

**Fix.** The puller remembers such a takeover with the positions as they were, and asks as soon as PD answers. A mend then ends the stream as an import does.
Refusing the takeover was rejected, since every cluster would pay for it in an outage of PD.

**Open** if that puller stops before PD is back, since it keeps this in memory. Storing the positions with the takeover, for any puller to judge by, was not tried for lack of time.
Pause a subscription before its consumer leaves for another cluster, or else seek it with a snapshot after the return.

**Test.** `catalog.TestAReturnIsMendedOnceTheStoresNotesCanBeRead`. `TestAReturnIsMendedThoughItsPullerDiedBeforeItCouldAsk` is expected to fail.
