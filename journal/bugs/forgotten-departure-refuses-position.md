# A consumer of batches was told that its own latest position was stale

**Found by** the history check, in one run of seed 9101.

**How it showed.** `Next` failed with "the previous consumer took further batches", although no consumer had run since that position was stored. A second try worked, and no copy was wrong.

**Cause.** A displaced consumer tells its puller how far it came, and a successor asks all pullers for the latest to have left. Only the memory of one puller has each departure.
Here a restore of etcd displaced the first consumer at 31 s of the store's time. The second began a refill at 0 s, and crashed just as the puller with its lease was stopped.
So its next stream was told of the first consumer, and compared timestamps alone. A seek back or an import would have done the same.

**Fix.** A departure names its position's session. A position of a later session was issued after that consumer had stopped, so that one cannot have overtaken it.

**Rejected.** To heed only the session just before would miss a true case: a consumer that takes over and dies before its turn stands between the two.

**Test.** `TestAPositionFromAfterTheDisplacedConsumerIsNotOvertaken`.
