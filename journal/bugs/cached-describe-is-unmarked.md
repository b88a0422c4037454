# `describe` answers from the cache without saying so

**Found by** the history check, in seed 41093: after PD's etcd was restored, three streams opened in an edition that the record lacked.

**Cause.** By that run's record, the operator had described the subscription at a puller that had just lost etcd. That answers from its cache after a second, and set `etcd_error` only once its own health check had failed too. So an old edition passed for the present one. The seed was not made to fail again.

**Fix.** An answer from the cache always says so in `etcd_error`, and the check's operator then asks another puller. It costs nothing.

**Test.** `TestAnOutageOfEtcdIsNamedInPlaceOfTheConsumer`.
