# A return goes unnoticed once the other cluster has served very many copies

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was moved and paused. Then 20,000 other consumers started in the second cluster. The resume in the first gave no new epoch, and the copy froze.

**Cause.** The [witnesses](../witnesses.md) list about 16,000 copies of a cluster, and forgot the oldest first.

**Fix.** They forget last the copies that came by an import, since those are the ones that go back.

**What was left** if more than that many were imported or restored there, or the one that returns was created there afresh, or deleted before a puller last started. Seek it with a snapshot after the return.

Three ways to close that were weighed, and none was built:

- Notes that forget no living copy are six times as large at 100,000 consumers. Every puller writes one to PD's etcd for each consumer that starts, which could fill it.
- Eight times as many notes keep the writes small, but every takeover reads them all. That needs a measurement at scale first.
- To take a forgotten copy for served would refill every subscription of a cluster that has a large neighbour.

**Closed** by [the ledger](../one-owner.md), which replaced the above. Each name has a record of its own, written at a stamp and not when a consumer starts. None is forgotten.

**Test.** `catalog.TestManyNamesAreClaimedInFewTransactionsAndNoneIsForgotten`.
