# While etcd was down, every status blamed the consumer

**Found by** an independent model-run test of the operator's tools.

**How it showed** 47 s into an outage of an `--etcd`, a consumer that had printed every row "has left 48s of the stream unacknowledged". Later the status waited "for a consumer to connect". Nothing named etcd.

**Cause** The consumer was blamed by elimination: sent minus acknowledged. That is evidence only if it could have acknowledged more. It cannot while etcd stores nothing. Reading for the same mistake gave a second case: while one of a part's legs is missing, the others run ahead, and the merged position cannot follow them.

**Fix** Each puller reads a key of etcd every 2 s, and reports when it has had no answer for 10 s, or when etcd is nearly full. A status gives that as its reason, in place of any verdict on consumers, if it comes from a puller that serves the subscription or from the one that answers. Unacknowledged time counts only while legs cover all of the part. The call for etcd's quota, which runs anyway, would not have done: a member with no quorum answers it.

The cost is that read, and that a consumer which really is stuck goes unnamed until etcd is back.

**Test** `TestAnOutageOfEtcdIsNamedInPlaceOfTheConsumer` and `TestAConsumerIsNotBlamedWhileSomeOfItsKeysAreNotSent`, in `internal/front/admin`.
