# One consumer that stopped reading kept the log's disk to itself

**Found by** an independent model-run test under load.

**How it showed.** 150 consumers came back 40 s behind, and one other stopped reading while it caught up. None of the 150 was fresh 40 s later, on an idle puller.

**Cause.** A leg that waited for its turn at the disk sent a heartbeat from the same goroutine. That send blocked, the turn was granted meanwhile, and nobody used it or gave it back. A puller has one turn for two cores, and a stream has eight legs.

**Fix.** A heartbeat goes from a goroutine of its own, so no wait of a leg can block on the consumer. Withdrawing from the queue for each heartbeat would have mended only this one wait.

**Test.** `leg.TestALegUsesItsTurnAtTheDiskThoughItsConsumerHasStopped`.
