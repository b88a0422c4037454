# Each restart of a puller began a successor's wait again

**Found by** an independent model-run check of the manual's promises.

**How it showed.** In a rolling restart, a consumer with a new session got no rows for 8 to 10 s.

**Cause.** A restarted puller holds up every successor for 5 s, since it does not know its former leases. A successor needed all pullers to be clear in one round, and forgot what earlier rounds had shown.

**Fix.** A puller that has heard of a takeover grants no lease that it displaced, and a later process at its address hears from etcd first. So each address has a time at which it is clear, and that never moves later:

| The puller | Is clear |
|---|---|
| Has answered that nothing is in the way | At once |
| Has given any other answer, or its entry says that it has stopped | 5 s later |
| Has a new entry, and witnesses vouch for the old one | 5 s after it was first asked |

The first round does not wait, so that every live puller answers at once. Later rounds pass the times on, since the puller that asks may be the next to stop.

Counting 5 s from the takeover would be simpler, and wrong: a former process that had lost etcd may have granted leases until it died.
There was a second fault in that case. If the new process missed a round, its witnesses were believed for the former one too. That now takes 5 s more.

That limit is for each session. A plain consumer that lost its puller while it waited, and came back with no position, began another session and another wait.
So a puller that stops now lists, in its last entry, the consumers that may still have rows. One that was only waiting is not among them. Successors, and the next process at that address, wait only for those.
With `curl` following three restarts in a row, the gap in its rows fell from 6.8 and 6.8 s to 5.3 and 5.4 s. The three restarts took under 2 s in all.

**Cost.** That entry has about 150 bytes for each such consumer, for 5 s.

**Open** for a puller that crashes, or that stops with over 1,000 plain consumers. It leaves no list, so any part may have had rows from it.

**Tests.** `lease.TestARestartDoesNotBeginASuccessorsWaitAgain`, `TestASuccessorOutwaitsAFormerProcessThatNeverHeardOfIt`, `TestANewProcessesWitnessesDoNotVouchForTheFormerOne` and `TestAStoppedPullerHoldsUpOnlyThePartsThatItGaveRows`.
