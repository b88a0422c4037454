# Under API v2, a snapshot could not pass a boundary that is not an encoded key

**Found by** reading the code, beside [the fix for such boundaries](snapshot-stuck-at-odd-boundary.md).

**How it showed.** Against a test's node that checks ranges as TiKV does under API v2, the shard's last page was refused at every try. Only a manual split leaves such a boundary.

**Cause.** That page had no end key, since the rounded one lies past the shard's end.

**Fix.** Among TiDB's keys, the page ends at the key before the rounded end. If that key can be stored, one more page reads it alone, with `KvBatchGet`. Otherwise it ends in 16 KiB of `0xff`, which is longer than any key of TiDB's. Other keys exist only under API v1, and still get no end.

**Cost.** One more read, or a larger request, for such a shard.

**Test.** `tikv.TestTiDBsKeysAreReadUpToARoundedEndUnderAPIv2`.
