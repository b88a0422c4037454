# Limiting links and CPU in the lab

## The problem

On loopback a puller's link never fills, so every scenario passed while standing lag reached 14 to 148 s behind real limits.
A puller senses pressure from queueing, so the lab needed real queues, and its own record of them to tell a true "over capacity" from an excuse.

## Links

| Option | Outcome |
|---|---|
| A rate limit in the lab's TCP proxy | Not built. The proxy ends each connection, so TCP's round-trip time would never rise |
| A script around `ip` and `tc`, with one lab process for each role | It showed the fault, but needs root and iproute2, cannot change a rate on the timeline, and leaves the judge with no record |
| Namespaces, veth and token buckets made through netlink | Chosen. It also runs with no privilege, in a user namespace |

The lab starts itself again inside a namespace, because a Go process cannot move all its threads into one. The kernel then removes everything, even after a SIGKILL.

The kernels at hand have no netem. A delay is instead a pair of TUN devices with a queue in the lab's process, so TCP sees it.
Only links with a delay use it, since the lab's own scheduling adds jitter that a puller would take for queueing.

## CPU

A cgroup quota would outlive a killed lab and needs root, so a puller is pinned to cores. One core is more than a small scenario needs, hence the busy rivals that share it.

Telling whether the CPU was short took three tries:

| Measure | What went wrong |
|---|---|
| Time running plus time waiting for a core | Beside two rivals it read 1.2 to 1.35 cores for pullers that used about 0.2, since every wake-up waits. Any claim would have passed. It remains for pullers with no rivals |
| CPU used, against a third of the core | On a machine with other work the puller never gets its third. It refused 5 of 85 claims in `tight-cpu.yaml` at a load average near 100, and could not say whether they were false |
| CPU used, against what a rival got in the same second | Chosen. Other work takes from both alike |

## What the spare capacity allows

Counting all that a newcomer received until it went live would reward a slow scan, which gathers more changes. The floor is instead its snapshot over the spare rate less its own rate of changes.
Standbys count as load though they can be shed, so the ratio can be under 1: `inbound-bound.yaml` gave 0.94.
