# Full file systems hid a restore of PD

**Found by** an independent model-run test of the core, on a file system that was really full.

**How it showed.** The pullers' disks filled, a prefix was removed, and PD was restored to before that. The copy lacked the prefix under a fresh watermark, although every data directory had been kept.

**Cause.** What a puller has seen of the ledger is in notes, and each write of one needs a free block. A puller's own log can take the last.

**Fix.** The count of its writes to the ledger is enough to show a restore. That is now also kept in an empty file's name, which a rename changes without a block.

| Not chosen | Why |
|---|---|
| A file of ballast, removed when the disk is full | The log, or another program, can take the room first |
| Notes that are overwritten in place | They grow, and a torn one is lost |
| Serving nothing while notes fail | A bad disk would stop every stream |

A disk that takes no rename either counts as [lost](etcd-lost-with-every-witness.md).

**Test.** `catalog.TestAFullDiskStillShowsARollbackOfPD`.
