# Under API v2, a consumer that owed far more of one key than the disk holds never caught up

**Found by** a model-run stress test, under API v1.

**How it showed.** One key took 3.6 MB/s, and a consumer missed 160 MB of it at a puller with 20 MiB of disk. It never got another watermark.

**Cause.** A catch-up sends a key's changes newest first, up to the present. The puller kept the oldest that fitted on its disk, so each diskful cost a read of the key's whole debt.

**Fix.** Such a key is [read from the store's versions](../reading-history-once.md#a-hot-key), oldest first and with no disk. Under API v2 the store refuses those raw reads.
There one catch-up now [lists the key's timestamps](../reading-history-once.md#under-api-v2), and each value is read as of its own. The way through the disk is gone.

**Cost.** Under API v2 the store sends such a key's values twice, and answers a read for each. The list takes 20 bytes of disk a change, and with no disk a catch-up gains only 4,096 to 8,192 changes.
A list lasts for one repair, so a consumer that keeps restarting pays a catch-up for each, [as for many keys](restarting-consumer-outgrows-the-disk.md).

**Tests.** `backfill.TestHotKeysAreReadOnceWithNoDisk`, `TestAHotKeyIsReadOnceFromAStoreThatHidesItsVersions` and those of `version_list_test.go`, and `TestGetsBringWhatACatchUpDoesUnderAPIv2` in `test/store`.
