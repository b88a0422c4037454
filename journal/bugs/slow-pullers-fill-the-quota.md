# Three slow pullers filled a node's quota

**Found by** a model's reading of TiKV's source.

**How it showed.** With four slow pullers of five, the stand-in ended 194 and 328 shards' registrations for every client.

**Cause.** Each puller allowed itself 192 MiB, because a shard has two pullers. But the 512 MiB are a node's, and every puller has a stream there. A puller that had started over also knew no rate until it had read three more seconds, which on its slow link took most of a minute.

**Fix.** The pullers [divide 320 MiB](../cost-to-the-store.md#the-quota), and a new stream is judged by the last one's rate, or a part of that while it has fewer shards. At first more shards raised it in proportion, so a thousand quiet ones after one hot one could have had every new stream ended before it was measured.

**Not covered.** A frozen puller cannot close its stream. [A burst behind a backlog](burst-behind-a-backlog.md) can still fill the quota.

**Tests.** `slots.TestSharesOfANodesMemoryFollowTheRatesAndAddUpToOne`, `feed.TestANewStreamIsJudgedByTheRateOfTheLast`, and `scenarios/store/slow-pullers.yaml`.
