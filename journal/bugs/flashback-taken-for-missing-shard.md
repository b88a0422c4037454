# A flashback was taken for a missing shard

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** A read that a flashback refused gave the reason `region_not_found`.

**Cause.** Every error but three got that name.

**Fix.** An error gets the name that the protocol has for it, whichever it is.

**Test.** `store.TestARefusalGivesTheNodesOwnReason`.
