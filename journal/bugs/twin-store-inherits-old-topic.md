# A twin store takes over a topic that no upgraded sink has opened

**Found by** a model's reading of the rule that [migrates the register](two-stores-empty-each-others-topics.md).

**How it shows.** A second cluster has a table with the same id and name as the first one's, and is given the same topic while its entries still have format 1. It deletes the first one's rows there, where it should stop.

**Cause.** Neither those entries nor their records' headers name a store, so the topic looks just as a predecessor's would.

**Open.** Refusing it would stop every subscription that is created again across the upgrade. Once the topic's own sink is upgraded, the second one stops.

**Test.** `kafka.TestATwinStoreIsRefusedATopicOfTheFirstFormat`, expected to fail.
