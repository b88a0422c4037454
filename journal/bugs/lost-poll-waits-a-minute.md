# A lost poll was awaited for a minute on a node that had only polled shards

**Found by** an independent model-run test of [the fix for lost catch-ups](lost-catch-up-after-refusals.md).

**How it showed.** A subscription to `refund/` was 59 s behind after its node had dropped one poll. With an ordinary shard on the same node, it took a few seconds.

**Cause.** A poll's patience came from the node's registrations and stream, and it had neither. The fix's own test had set both by hand.

**Fix.** Polls are judged by the node's earlier polls. They are kept apart from registrations, whose patience many quick polls would shorten.

**Test.** `feed.TestOnlyStallsLengthenAPollsPatience`, which no longer sets them.
