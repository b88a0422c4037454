# File sinks wrote to an etcd that was over 75% full

**Found by** an independent model's list of the manual's promises.

**How it showed.** By reading. The limits promise that only deletes are written from 75% of the quota, since a full etcd stops PD. A file sink went on reserving markers' numbers until etcd itself refused.

**Cause.** Reservations were kept out of the write budgets, and the check for room was part of those.

**Fix.** A reservation checks for room, and the sink retries.

**Cost.** File sinks stop at 75%. Their acknowledgements were already refused there.

**Test.** `TestNearlyFullEtcdIsLeftToTheStore`.
