# Without etcd rows stop after a minute, and a successor can wait a minute for a silent puller

**Found by** [a review](../lag-past-5-s.md) of the cases in which the manual lets lag pass 5 s.

**How it showed.** These waits are by design, and no row is wrong:

- Rows stop once no puller has reached etcd for a minute.
- They stop within 5 s at a puller that has lost both etcd and its peers, or that lost etcd and a peer together.
- After a lone puller was killed and came back at another address, `consume --take-over` took 60.1 s.
- A puller died for good while etcd was down, and etcd was restarted again 40 s after its return. A takeover 25 s later took 37.6 s. It took 0.2 s without that restart, or once a puller had started at the dead one's address.

**Cause.** Take a partition with a consumer and its puller on one side, and etcd and a successor on the other. Neither side can tell whether the other is dead. If both consumers get rows, the old one can overwrite the new one's. So one of them must wait, with any puller.
But which one waits, and for how long, is [our choice](../takeover-lease.md#pullers-that-go-on-without-etcd). A puller that stopped 5 s after losing etcd would never keep a successor for a minute. One that never stopped would keep a successor until the partition healed.

The minute is that of the silent puller's entry in etcd, and etcd gives every lease its whole lifetime again when it restarts. So a wait ends a minute after the takeover or after etcd's last restart, whichever comes first.
The others cannot count from the death in its place: an entry that etcd has renewed looks just like one that a hidden puller has. Watching its remaining time would miss a renewal just before the restart.

**Fixed for sinks,** which paid for the minute and gained nothing by it, since no sink runs without etcd. A puller now grants a sink no lease after 5 s without etcd, and its entry says so.
A sink's successor therefore waits 10 s for a silent puller that nobody vouches for. It still waits the minute if that puller may have served the subscription to a consumer, or is of `f4bab5e9`.

**A dead puller's sinks** went on after 11.2, 11.4 and 11.0 s, in three kills among three pullers on busy cores. That is 5 s for its entry to lapse, and 5 s for any lease that it gave. [With no witness](../sinks-follow-health.md#moves-beside-dead-pullers) it is 15 s, and a second move begins the wait again.
The two waits cannot overlap: the second counts from the takeover, and only the first allows one. Shorter ones would stop sinks at [a slow etcd](../slow-etcd.md) sooner, which already keeps consumers out for 19 s at 1.3 s a sync, and stops sinks at 2 s.

**Open** for consumers. Each of the first three waits can be removed, but only by making another worse. These were worked through on paper, and not built:

| Idea | Why not |
|---|---|
| Go on past the minute while all the pullers hear each other | They may all be on the far side of a partition, with a new puller beside etcd. Its successors would wait for ever, and so would those after a real loss of all the old pullers |
| Let a lone puller stop 5 s after etcd | Its successor would wait 10 s. But its streams would stop in every outage of etcd, and the manual promises them a minute |
| Take a refused connection for a death | A proxy or a firewall refuses in the same way, while consumers behind it go on |

**Tests.** No test asserts a speed. `TestSuccessorOutwaitsAPullerThatMayNeverHearOfIt` holds the rule that makes them wait, and `TestASinksSuccessorDoesNotWaitOutTheGrace` that for sinks.
