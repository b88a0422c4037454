# A consumer's second return froze its copy

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A subscription went to a second cluster, back, and to the second again, with a pause each time. There it was served under its old epoch, and a copy that compares versions ignored every later change.

**Cause.** The witnesses heard nothing of a consumer's mend, lest two idle clusters should mend by turns.

**Fix.** They hear of it once a consumer has come. [The cost](restart-hides-consumers-return.md) falls on clusters that have a name in common.

**Test.** `catalog.TestEveryReturnIsMended`.
