# A puller that got SIGTERM forgot its plain consumers' leases

**Found by** an independent model-run test of the fixes to the clients.

**How it showed.** An HTTP consumer had 3 s of rows in hand when its puller was stopped. A successor at another puller got rows at once, and the old consumer wrote over 20 of 30. After SIGKILL the successor waited.

**Cause.** A stopping puller waited only for leases with an end, which a plain one lacks until it is displaced. It then left the grantors, so nobody waited for it. It also took the closing of its own server for the consumer's leaving.

**Fix.** A stream that ends after the drain keeps its lease. A puller that stops with such a lease moves its entry among the grantors to an etcd lease of 5 s, and successors wait until that lapses.

Waiting before the exit would add 5 s to every restart. Leaving the entry as a crash does would slow takeovers for a minute. The cost now is that any takeover, or change in place, in the 5 s after such a stop waits for the rest of them.

**Test.** `lease.TestAStoppedPullerKeepsItsPlainConsumersSuccessorWaiting`.
