# A replay in a second cluster was ignored if the first had read on past that import

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A consumer that takes only changes was moved: an import in the second cluster, and a little later a pause in the first. The second's etcd was lost in the replay, and the first's last export was imported. Old values stayed for good.

**Cause.** [The witnesses' word](aborted-move-cuts-replay.md) was taken to be of other consumers, since the export had read past the second cluster's epoch. That is the time of its import, and its consumer came later.

**Fix.** An import compares with the time at which the consumer came, as a return does.
The first fix left out the mend after a restore of etcd, which would have read all the notes anew for each subscription. The mends now share one reading, and follow the same rule.

**Cost.** A puller that mends such subscriptions after a restore reads the witnesses' notes once more.

**Test.** `catalog.TestAReplayElsewhereCountsFromWhenItsConsumerCame`.
