# Consumers that came back together did not renew the hold

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Eight consumers of one exact snapshot started together, late in `--hold-ttl`. The deadline did not move, and the slowest ended with `OUT_OF_RANGE`.

**Cause.** A return was one write in the background, conditional on the revision of the subscription's head. Each other part's takeover changed that revision, an acknowledgement could take the write's place in the queue, and nobody looked at the outcome.

**Fix.** The catalog remembers each return and offers it again until the stored position shows it. A return within an eighth of the TTL used to be ignored, which cut the promised 24 hours to 21. Only one within a minute is now.
That was not enough for the reproduction: `describe` promises only what the keeper has placed, and the keeper waited out its 5 s between moves. It now places a renewal in its next round.

**Test.** `catalog.TestEveryReturnRenewsTheHoldThoughOtherPartsAreTakenOverMeanwhile` and `TestReturnIsPromisedInTheNextRound`.
