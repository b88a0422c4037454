# An old process that runs only sinks exits in an upgrade

**Found by** the history check with `--upgrade-from`, on `d854f194`. Seeds 82001 and 82003 passed. Seeds 82002 and 82004, which have processes that run only sinks, ended with no verdict.

**How it shows.** The check restarts the processes in a random order. Once the last puller was upgraded, each old `--sinks=only` process exited with "the catalog in etcd has format 4".
In the same runs, four of the six pullers took 40 to 58 s from their signal to the next process's turn.

**Cause.** The format rises when no member of the cluster is old, and such a process is no member.

**Fix.** The sinks' roster counts too, where an old runner lacks `judges`. Both seeds then got through their upgrades, and 82004 passed.
Seed 82002 had no wrong row, and one refusal: the check made a second webhook beside one from before the upgrade, which can have no `receiver`. With the check mended, it passed.

**The slow stops are the drain's own wait.** A goroutine dump of an old puller, 30 s after its signal, showed it with no slices and waiting for its last legs.
Those of the check's stalled, paused and late consumers leave one by one, and each gives the rest another 15 s, as [the manual](../../docs/internals/cluster.md#what-happens-when) says. The other pullers were 2 s behind meanwhile.
We had suspected a hand-over that never ends between two releases. The layout had settled 0.3 s after the signal.

**Test.** `puller.TestAnOldProcessThatRunsOnlySinksCountsAsOlder`.
