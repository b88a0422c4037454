# A gateway kept asking a frozen puller

**Found by** an independent model-run test of the clients.

**How it showed.** A consumer that names the session to replace, and hangs up after 4 s as the manual says, needed four tries and 12 s.

**Cause.** Such a request gave one puller 10 s, and a call that its caller cancelled did not count against the puller.

**Fix.** It gets the same tries as any other, and a call that is cancelled after a second moves the client on.

**Test.** `client.TestARelayLeavesAFrozenPullerThoughItsConsumerHangsUpFirst`.
