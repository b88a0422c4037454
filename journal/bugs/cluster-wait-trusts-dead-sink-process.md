# `cluster wait` returned just after the process of a sink was killed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After SIGKILL of the only process with `--sinks=only`, it said that the cluster had settled, three times of three. No rows were lost.

**Cause.** It asked each puller, but took the other processes from their list in etcd, where a dead one stays for 5 s with its parts.

**Fix.** Each process that is listed with a part must answer too. A part's own status still comes from that list, so it can say `delivering` for those seconds.

**Cost.** The cluster's status makes one more call to each such process, and waits up to a second for a frozen one.

**Test.** `TestAClusterIsNotSettledOnceTheProcessOfASinkIsKilled` in `test/sinks`.
