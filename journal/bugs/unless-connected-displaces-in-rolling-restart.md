# `unless_connected` displaced a healthy consumer in a rolling restart

**Found by** an independent model-run test of leases, with standbys that kept subscribing while the pullers were restarted in turn.

**How it showed.** In about one restart of five a standby was admitted, and the running consumer got `ABORTED`.

**Cause.** All pullers are asked at one moment. A consumer that a draining puller sends away has its lease at none of them for a while, and its departure counted as its own choice.

**Fix.** A puller says when a consumer did not choose to leave: it was sent away, or its call broke or was ended. The question is then asked again, for up to 2 s. So it is after a member has left the cluster, which can say nothing.

**Cost.** In those cases a part that really is vacant is called so up to 2 s later. After a consumer's crash its successor had to wait that long for the lease anyway.

**Tests.** `lease.TestAConsumerWhoseLeaseIsBetweenTwoPullersCountsAsConnected` and `TestAConsumerThatWasSentAwayAndDidNotReturnIsNotConnected`.
