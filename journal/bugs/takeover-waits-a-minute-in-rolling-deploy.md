# After a puller's death, each part's takeover prolonged the wait of the others

**Found by** an independent model-run test of the clients.

**How it showed.** One of three pullers was killed, and 16 parts were started 3 s apart. Part 0 got its first row after 51 s.

**Cause.** A successor outwaits a silent puller from when the takeover was learned of. That was taken from the subscription's latest revision, which any other part's takeover, or a pause, moves on.

**Fix.** The catalog's cache keeps that time and revision for each part, for as long as its session stands.

**Test.** `lease.TestOtherPartsTakeoversDoNotProlongTheWaitForASilentPuller`.
