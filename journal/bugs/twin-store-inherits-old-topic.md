# A twin store took over a topic that no upgraded sink had opened

**Found by** a model's reading of the rule that [migrates the register](two-stores-empty-each-others-topics.md).

**How it showed.** A second cluster had a table with the same id and name as the first one's, and was given the same topic while its entries still had format 1. It deleted the first one's rows there.

**Cause.** Neither those entries nor their records' headers name a store, so the topic looked just as a predecessor's would.

**Fix.** The entries do name their subscription's id. It counts as a predecessor only if this catalog has it or its tombstone, or if the topic is already this store's. Otherwise the sink stops, and asks for other topics or for that one to be deleted.
Refusing all such topics would have stopped every subscription that is created again across the upgrade.

**Cost.** A tombstone lasts a day. So a true successor is refused too if it begins later than that, or after a loss of etcd, and no upgraded sink has opened the topic.

**Tests.** `kafka.TestATwinStoreIsRefusedATopicOfTheFirstFormat` and `catalog.TestACatalogKnowsItsSubscriptionsAndTheirPredecessors`.
