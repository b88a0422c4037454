# Under API v2, a consumer that owes far more of one key than the disk holds never catches up

**Found by** a model-run stress test, under API v1.

**How it showed.** One key took 3.6 MB/s, and a consumer missed 160 MB of it at a puller with 20 MiB of disk. It never got another watermark.

**Cause.** A catch-up sends a key's changes newest first, up to the present. The puller keeps the oldest that fit on its disk, so each diskful costs a read of the key's whole debt.

**Fix.** Such a key is [read from the store's versions](../reading-history-once.md#a-hot-key), oldest first and with no disk.

**Open.** Under API v2 the store refuses those raw reads, and the key goes through the disk as before. Left to try: keep only the timestamps from one catch-up, and get the value as of each.

The remedies are a larger `--disk-limit`, or a seek with a rolling snapshot.

**Tests.** `backfill.TestHotKeysAreReadOnceWithNoDisk`. For what is left, `TestAHotKeyIsReadOnceFromAStoreThatHidesItsVersions` is expected to fail.
