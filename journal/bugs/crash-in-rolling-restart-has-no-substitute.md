# A crash during a rolling restart stopped streams for 30 s

**Found by** an independent model-run test of the core promises.

**How it showed.** Of three pullers one was stopped and another killed. Lag reached 28.8 s, against 3.7 s if both were killed.

**Cause.** A stopped puller's place is kept empty, so its slices list one puller. A piece with one candidate never probed, and so never looked for a substitute.

**Fix.** It skips the probes only if the whole layout has no other owner.

**Test.** `merge.TestASliceThatListsOnePullerIsReadElsewhereWhenThatIsLost`.
