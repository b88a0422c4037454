# A gateway that got SIGTERM freed its consumers' leases at once

**Found by** an independent model-run test of the fixes to the clients.

**How it showed.** An HTTP consumer had 3 s of rows in hand when its gateway was stopped. Its successor got rows after 0.5 s, and the old one wrote over about 24 of 30. After SIGKILL the successor waited.

**Cause.** The end of a call's context was taken for the consumer's hanging up. But the process ends calls too. [A stopping puller](stopped-puller-frees-plain-lease.md) had been mended alone.
A revoked token, which another such test showed, a stream that is ended for memory, and a stalled connection that is closed for memory had the same fault, in both kinds of process.

**Fix.** Whatever in the process ends a stream gives a cause, and only a context that ends with none counts as a hang-up. A gateway now ends its streams itself before its port closes, and so does an eviction.

A connection that gRPC's keepalive closes still counts as one. Its consumer has by then been silent for longer than a successor would wait.

**Tests.** `gateway.TestAStoppingGatewaysConsumersHaveNotHungUp`, `client.TestARelayedConsumerKeepsItsLeaseWhenItsOwnServerEndsTheCall`, `lease.TestAPlainConsumerKeepsItsLeaseWhenThePullerEndsItsCall` and `memory.TestAStreamOnAnEvictedConnectionHasNotHungUp`.
