# The Go client's streams were never rationed

**Found by** an independent model-run load test.

**How it showed** 2,000 idle streams were all let in at a puller of 256 MiB, which reached 460 MiB.

**Cause** Every method that streams both ways was taken to carry slots or leases, and was exempt. So was `Puller.Read`, which carries every leg.

**Fix** Only `Slots.Borrow`, which only pullers may call, is exempt. Legs count as streams. `Open` waits for the same room, so that a consumer that cannot be served is refused before it displaces another. Streams of leases are rationed too, in a line of their own and with less to spare, since consumers that were let in need them.
Now 857 of the 2,000 are let in, and the peak is 194 MiB.

It costs availability on a full heap: past 256 streams, a leg that moves to such a puller is refused and tries again, where it used to be let in past the limit.

**Test** `TestLegsAreRationedLikeOtherStreams`.
