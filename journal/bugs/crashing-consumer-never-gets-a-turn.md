# A consumer that crashed every three seconds never got a row

**Found by** the lab's `flapping-small-disk.yaml`, run after [a lease came to outlast a broken call](reset-frees-go-clients-lease.md).

**How it showed.** The consumer got no watermark for as long as it kept crashing, in four runs of four.

**Cause.** Every successor waited out a lease of five seconds, and none lived that long. Each life also renewed its own lease while it waited.

**Fix.** The client says which leases are waiting for their turn. Those get no time, and are taken again when the turn comes, which costs a takeover one round trip.
That alone gave every second life a second or two, and the scenario still ended with a lag of 17 s.

So the client also says how much time it wants: a fifth of what it has run for, or ten round trips, between 0.4 and 5 s. If its call breaks, the successor waits that long, and a quarter of a second for the row in hand.
However often a program crashes, it now loses about a fifth of each life, and half a second at least.

| Option | Why not |
|---|---|
| Short leases for all, by round trips alone | A frozen puller would pause every client's rows, and 50,000 leases would be renewed ten times as often for ever |
| Let the puller count only the short time | A displaced consumer that is still connected would have 0.4 s to store the batch in hand. It keeps the whole 5 s |
| Short leases in a gateway too | Its consumers' buffers outlast its crash. It asks for 5 s from the start |

**Cost.** In its first 25 s a client renews about 80 times instead of 25. If the puller that has its leases freezes in that time, its rows can pause for up to 2 s.

**Tests.** `lease.TestNobodyWaitsForAConsumerThatCrashedBeforeItsTurn`, `TestACrashedConsumerIsWaitedForOnlyAsLongAsItAsked` and `TestAConnectedConsumerHasTheWholeTermToFinishHoweverLittleItAsked`;
`client.TestANewClientAsksForAShortLeaseAndThenForLongerOnes` and `TestALeaseOutlastsASlowRoundTrip`. The three flapping scenarios pass again.
