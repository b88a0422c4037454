# The merge's test failed 7 seeds in 1,000, through its fake leg

**Found by** an independent model-run review of the tests, which played 1,000 seeds.

**How it showed.** `TestPromisesHoldInHostileHistories/rolling,_with_gaps` got a key's snapshot row after its changes. Seeds 248, 781 and 990 failed so in one more run.

**Cause.** The fake left a row out of its page by how far it had sent that key. A replay takes that mark back, and if the puller then lagged, the replay did not reach it again. A real leg's overlay keeps each key's highest timestamp through a replay (`overlay.see`), so the fake sent what no leg does.

**Fix.** The fake keeps that highest timestamp too. Its faults, the seeds and the consumer's checks are unchanged.

**Test.** That test, with `-seeds 1000`.
