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

**Open.** The limit is for each session. A plain consumer that loses its puller while it waits, and comes back with no position, begins another session and another wait.

**Tests.** `lease.TestARestartDoesNotBeginASuccessorsWaitAgain`, `TestASuccessorOutwaitsAFormerProcessThatNeverHeardOfIt` and `TestANewProcessesWitnessesDoNotVouchForTheFormerOne`.
