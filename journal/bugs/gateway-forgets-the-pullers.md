# A gateway forgot the pullers that it had learned

**Found by** an independent model-run test of the clients.

**How it showed.** A minute after its last stream, the two pullers that it listed were stopped. It was down while two others were well.

**Cause.** What it had learned belonged to the client of one token, which is closed when idle.

**Fix.** All of a gateway's clients share one list. Each new one asks for the layout, and so does the check of readiness.

**Test.** `client.TestClientsOfOtherTokensKnowThePullersThatOneHasFound`.
