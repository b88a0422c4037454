# `resume` did not renew the hold of a subscription that was not paused

**Found by** an independent model-run test of holds and limits.

**How it showed.** The command succeeded, the deadline stayed, and the consumer came back to `OUT_OF_RANGE`.

**Cause.** Only the end of a pause renewed it.

**Fix.** Every `resume` does.

**Cost.** Such a `resume` needs PD.

**Test.** `catalog.TestAResumeRenewsTheHoldOfOneThatIsNotPaused`.
