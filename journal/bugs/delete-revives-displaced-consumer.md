# Deleting a subscription lets a displaced consumer have a lease again

**Found by** the history check, in seed 3 with `--extras all,-tables`.

**How it showed.** Just after a loss of etcd, a consumer and its successor both waited for their turn, behind a paused puller. The subscription was then deleted. Both got their turn at once, and the first was handed rows 1 ms after the second had begun.

**Cause.** A puller refuses a lease by the fence in its catalog, or one that it has just heard. A delete removes the first, and the next round with etcd the second. That code is as it was in `f4bab5e9`.

**Fix.** A wait for a turn now fails if the subscription has gone meanwhile, as it already did if it was gone at the start. The Go client then asks again, as it does after any error, for up to a minute.

**Open.** The lease is still granted. That matters to a consumer that had its turn and has not yet heard of its successor, or whose turn comes from a puller that has not heard of the delete. Left to try: keep a deleted subscription's last fence for as long as a lease can last.

**Tests.** `lease.TestNoTurnComesOnceTheSubscriptionIsDeleted`, and `TestADeleteDoesNotReviveADisplacedConsumer`, which is expected to fail.
