# A restore or an import started a removed sink again

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `update --sink ''` and a restore of etcd, the replica ran again and deleted the rows that had been kept.

**Cause.** The ledger recorded no terms for a subscription with no sink, and later terms were ignored if they had none.

**Fix.** A removal is recorded as terms, and a restore or an import goes on under those. Terms still add no sink to a state that has none.

**Test.** `catalog.TestNoWayBackRevivesARemovedSink`.
