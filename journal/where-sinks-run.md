# Where sinks run

## The problem

A user wants one URI and no new process. But a sink inside a puller takes rows in from the other slices and sends them all out again,
on the link and the cores that standing subscriptions need.

| Option | For | Against |
|---|---|---|
| In each leg, beside the log | No extra hop | A slice is not a part: recuts would move keys between writers, and each would need its own position |
| A separate `sink run` program | Isolation | Someone must deploy and restart it |
| A consumer above the merge, in any process that offers room | Nothing to deploy, and `--sinks` separates it when that matters | One more hop, over loopback at best |

The last was built. The others were not, since the first gives up fencing and the second is the third with a flag. Receiving and merging the rows takes about 3% of the process's CPU at a million rows a second.
A sink is scheduled like any consumer, so one that is behind gets only what the live ones leave. A part whose destination cannot be opened does not subscribe at all.

## Who runs a part

Runners keep their own list in etcd, since a process that runs only sinks must own no slice. There is no leader: each computes the same assignment, and the catalog's sessions
settle any disagreement. Plain rendezvous hashing puts three parts on three different runners in only 2 cases of 9, so a part goes to a runner with the fewest of its sink's, and the hash breaks ties.

A runner's record also holds its parts' states and errors, written only when they change. So status needs no call to the runners, and vanishes with them.

## Stopping

A row that can never be delivered could be retried for ever, but each try would send the rows before it again. Such errors stop the part until someone resumes it. The stop is not stored:
a process that takes the part over tries once more.
