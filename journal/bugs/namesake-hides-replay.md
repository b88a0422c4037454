# A namesake hid the replay that an import had to finish

**Found by** an independent model-run test of [the fix for a namesake's replay](namesakes-replay-is-cut.md), which brought it.

**How it showed.** A webhook that takes only changes was in a replay when etcd was lost. It was created afresh, then deleted as `import` advises, and the latest export was imported. A deleted row was back for good.

**Cause.** Of the witnesses' position and the namesake's, the import took the one of the later epoch. That is right within one subscription, where each epoch carries on the last one's replay. The namesake had started at the present.

**Fix.** If both are of later epochs than the export, it goes back to the earlier position.

**Test.** `catalog.TestANamesakeHidesNoReplayThatTheWitnessesKnowOf`.
