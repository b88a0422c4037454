# An old process that runs only sinks exits in an upgrade

**Found by** the history check with `--upgrade-from`, on `d854f194`. Seeds 82001 and 82003 passed. Seeds 82002 and 82004, which have processes that run only sinks, ended with no verdict.

**How it shows.** The check restarts the processes in a random order. Once the last puller was upgraded, each old `--sinks=only` process exited with "the catalog in etcd has format 4".
In the same runs, four of the six pullers took 40 to 58 s from their signal to the next process's turn. That is not traced.

**Cause.** The format rises when no member of the cluster is old, and such a process is no member.

**Open.** The changelog now has those processes go first, which the check does not play. The cure is to count the sinks' roster too, where an old runner lacks `judges`.

**Test.** `cluster.TestAnOldProcessThatRunsOnlySinksCountsAsOlder` is expected to fail. `bin/history --puller-bin bin/fairfeed --upgrade-from bin/fairfeed-released --extras all,-tables --seed 82002` shows the exit.
