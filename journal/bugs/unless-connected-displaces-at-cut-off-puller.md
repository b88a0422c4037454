# `consume --ack` displaced a healthy consumer whose puller was cut off

**Found by** an independent model-run test of the core.

**How it showed.** With no `--take-over`, a second consumer ended the first, if that one's puller had lost etcd 15 s before, or could not be reached by the puller that was asked.

**Cause.** Only members were asked, and a puller goes on granting leases for a minute after it has ceased to be one. And we had assumed that a silent puller's consumer either moves or gets no rows.

**Fix.** Every puller that may grant leases is asked. While a member is silent, an acknowledgement counts as a sign of a consumer too.
One that neither moves nor acknowledges for 5 s is still displaced, safely. Nothing tells it from one whose puller has died.

**Tests.** `lease.TestAConsumerAtAPullerThatHasLostEtcdCountsAsConnected` and `TestAConsumerThatAcknowledgesThroughASilentPullerCountsAsConnected`.
