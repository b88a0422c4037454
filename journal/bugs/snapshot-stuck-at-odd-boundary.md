# A snapshot could not read the shard before a boundary that is not an encoded key

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** With TiKV's check of a scan's end key added by a proxy, the shard before such a boundary was refused for ever with `InvalidReqRange`.

**Cause.** A route's end is rounded up to a key. Encoded again, that key lies past the shard's real end. The stand-in compared the keys before encoding.

**Fix.** A page that runs to such an end is sent with no end key, and the node stops at the shard's. Leaving it out of every shard's last page would be simpler, but under API v2 a node refuses a range with no end. The stand-in now compares encoded keys.

**Test.** `tikv.TestPageNeverEndsPastItsShardsBoundary`.
