# Taking one subscription off a token ended the streams of the others

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two subscriptions were read through one gateway. One was taken off the token's line, and the other's stream ended with `PERMISSION_DENIED`.

**Cause.** A client holds all its leases in one call, and ended every one when that was refused.

**Fix.** Only the leases of the subscription that the refusal names are ended, and the next call leaves them out. Leaving it to the legs to end the right stream would hang: a leg whose consumer waits for a lease reads nothing, and so never hears.

**Test.** `client.TestANarrowedTokenEndsOnlyTheStreamsThatItNoLongerCovers`.
