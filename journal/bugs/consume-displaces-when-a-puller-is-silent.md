# With one puller frozen, `consume --ack` displaced a live consumer

**Found by** an independent model-run test of the fixes to the clients.

**How it showed.** The puller that had a healthy Go consumer's lease froze. A second `consume --ack` without `--take-over` started within 3 s, was admitted, and took the first one's rows.

**Cause.** A member that did not answer was counted as having no consumer.

**Fix.** While a member is silent, the check goes on asking for up to one term. A Go client moves its lease within about 3 s, and is then found. A plain consumer of a frozen puller is getting no rows, and is displaced after that wait.

Answering `UNAVAILABLE` would keep a consumer from starting for as long as a puller is out of reach. The cost is that such a start can now take 5 s longer, or 8 if its first try times out.

**Tests.** `lease.TestAConsumerWhoseLeaseIsAtASilentPullerCountsAsConnected` and `TestASilentPullerKeepsAPartFromSeemingVacantForOneTerm`.
