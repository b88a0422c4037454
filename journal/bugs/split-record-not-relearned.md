# After a delete and a create, an unsafe recovery went unnoticed again

**Found by** an independent model-run test of the core.

**How it showed.** A subscription was deleted, and created again three seconds later. A shard that was lost long after, while its puller was down, passed under watermarks.

**Cause.** [The record of splits](unsafe-recovery-unnoticed.md) forgets keys that nobody subscribes to, and learned keys only when a shard got a new route. These shards were followed throughout.

**Fix.** Each puller offers all the keys that it follows past version 1, at every exchange. That also mends the record after etcd is restored.

That record and its test have since been [replaced](shard-lost-before-it-is-recorded.md).
