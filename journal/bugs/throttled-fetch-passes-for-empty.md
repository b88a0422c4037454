# A throttled fetch passed for an empty partition

**Found by** an independent test of the Kafka sink on three real brokers.

**How it showed** Other readers used up the user's quota. 11 of 20 keys changed partition, and a topic of another encoding was accepted.

**Cause** A broker that throttles answers with no partition, which was taken for no records.

**Fix** The sink waits as long as the broker says, and asks again for one batch. While the quota has no room for that, `create` fails and a sink waits, and both name the quota.

**Test** `TestAThrottledFetchIsNoEmptyPartition`.
