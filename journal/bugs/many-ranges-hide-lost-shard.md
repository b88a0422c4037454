# Another subscription's many ranges hide an emptied shard

**Found by** an independent model-run test of the feed.

**How it showed.** One subscription had 600 prefixes. An unsafe recovery emptied two shards of another while the puller was down, and that one went on with fresh watermarks.

**Cause.** The record of split keys was cut at 16 KiB for the whole cluster, in silence. Its test asserted the cut.

**Fix.** The record is whole, in pages of 16 KiB that are named by their first keys. The first page has the former key and form, so nothing is migrated. A puller fetches only the pages that have changed.

A covering range in place of the cut was rejected: it would take a shard that never split for a rebuilt one.

**Cost.** etcd holds the subscribed ranges once more, uncompressed, and they are written as fast as they are first followed.

**Test.** `TestALargeRecordIsWholeAndItsNewsIsASmallWrite`.
