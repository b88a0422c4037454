# A restart in the first cluster let a consumer's epoch fall

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A puller of the first cluster restarted, and the subscription was then changed in the second. Its copy froze.

**Cause.** Of a consumer's subscription the witnesses heard only its create or import, lest two clusters that both use the name should refill by turns.

**Fix.** They hear of every change and seek, and of a mend once a consumer has come. A start no longer mends a paused subscription, since the resume does.
The cost: where two clusters have a name in common, a start or a resume refills if no position has advanced there since the other's last such event, or its own last change.

**Test.** `catalog.TestAReturnIsMendedWhateverTheFirstClusterHasDoneMeanwhile`.
