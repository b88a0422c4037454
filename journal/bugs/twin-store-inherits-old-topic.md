# A twin store takes over a topic that no upgraded sink has opened

Open.

**Found by** reading the rule that [migrates the register](own-old-topic-taken-for-another-stores.md).

**How it shows.** A second cluster gets a subscription with the same name, table name and topic as the first one's, whose entries still have format 1. If its table's id is higher, it deletes the first one's rows in that topic, where it should stop. With an equal id, the subscription's name need not match.

**Cause.** Neither those entries nor their records' headers name a store. The topic looks just as the store's own would after a `TRUNCATE`.

**What was tried.** Refusing a higher id stopped ordinary subscriptions that were made again. Upgrade a topic's sink before giving another cluster its pattern, and the second one stops.

**Test.** `kafka.TestATwinStoreIsRefusedATopicOfTheFirstFormat`, which is expected to fail.
