# `cluster wait` returned while no process ran a sink

**Found by** a model's reading of the code.

**How it would show.** In a rolling restart of processes with `--sinks=only`, the next was stopped before the last one's parts ran anywhere. That only delays rows.

**Cause.** Such processes are no members of the cluster, and only members were asked.

**Fix.** The cluster is not settled while a sink that may run has a part that no process runs.

**Cost.** A sink for which no process has room keeps `cluster wait` waiting until it is paused, as the message says.

**Test.** `admin.TestAClusterIsNotSettledWhileNoProcessRunsASink`.
