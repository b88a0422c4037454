# A return went unnoticed if the consumer had acknowledged between the import and its move

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A subscription was imported into a second cluster, and its consumer read on in the first for a while before it moved. On its return the epoch fell, and a copy that compares versions froze.

**Cause.** An acknowledgement after the other cluster's epoch was taken to show that the consumers there were others. That epoch is the time of the import, and not of their coming.

**Fix.** The witnesses hear when the first consumer of an epoch has come. Only an acknowledgement after that shows two sets of consumers.
The script then still showed it now and then, since the witnesses hear up to 0.2 s late. So a pause waits for that, for a second at most.

**Test.** `catalog.TestAnAcknowledgementBetweenTheImportAndTheMoveHidesNoReturn` and `TestAPauseReturnsOnceOtherClustersCanKnowOfItsConsumer`.
