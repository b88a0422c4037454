# A test of the watchdog tied with its alarm

**Found by** CI, which it failed. Repeating it showed 642 failures in 19,335 runs.

**How it showed.** `TestAWatchdogJudgesACallByWhatArrives` measured 5.1 s where 5 are allowed.

**Cause.** The test's own. It looked at the call's context every 100 ms of simulated time, and the alarm rang at one of those very moments, so either could go first.

**Fix.** It wakes when the context ends. Its bounds are the same, and 20,000 runs pass.
