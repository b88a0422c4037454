# How a folder or a table proves what it holds

A file or PostgreSQL sink resumes from the position in its destination, which is right after any restore. But a seek, a change of parts and some imports void that position, and the store may have lost its history. The stream then begins at the acknowledged position, which is right only if the destination has had all that came before.

That used to be guessed: from "has this part acknowledged", which the same operations reset, from the generation, and from whether a gap was shorter than `idle-interval`. A restore before any of those operations therefore left a hole under a watermark.

## The rule

1. The sink stamps a *receipt* on each position (`sink/stamp.go`). Its *base* names the last checkpoint that brought an epoch, a `clear` or snapshot rows. Its timestamp is that of the last one that brought changes.
2. The destination stores the stamped position, and the catalog stores the receipt with the acknowledgement. Seeks, changes, exports and imports carry the receipts on, by part number (`catalog/receipt.go`). Only a snapshot of everything, or a move, drops them. A file sink's also has [its highest marker number](bugs/restore-reuses-marker-numbers.md), which only a move drops.
3. When a part first opens in an epoch, every part number must either hold its receipt or be able to resume by itself (`sink/resume.go`). Otherwise every part stops, and asks for a seek with a snapshot.

A seek back lowers the timestamps that are due, so a replay from before the backup does mend a restore. It cannot lower a base.

## What was tried, or considered

- **Comparing timestamps alone** misses a restore to the middle of an exact snapshot, whose timestamp stands still.
- **Comparing unscanned keys** would stop sound sinks, since the catalog keeps only a summary of those.
- **One counter of checkpoints** fails twice. After a restore two histories use the same numbers, and a replay could never make up for a lower one. Hence the two halves, and the session in the base.
- **A later base passes for all earlier ones,** which is untrue while a restored part is catching up. So such a part first acknowledges the position that it found, and only then stores anything.
- **Checking only a part's own receipt** is not enough. Its keys may have been any part's, and a table replaces all its progress rows when it is divided anew. The table now asks first, and stores a *voucher* in their place, at which no stream can begin.
- **Acknowledging only what a marker holds** would have shown an idle sink as a minute behind.
- **Repairing the hole without an operator** is possible in principle, by a rescan. A stop loses nothing, and does not start a scan of any size unasked.

Sixteen seeded runs of random changes, seeks, imports, backups and restores, some 3,000 steps in all, gave no wrong copy, and no stop without a restore. They played no crashes.

## Formats and costs

No format has a new number. The receipt is a new field of the position, which older programs skip, and of the catalog's records. A position with no receipt, as `9d9df55` acknowledged it, is due as itself: generation, edition and timestamp, with the old allowance for idleness. That lasts until the part's first flush after the upgrade, which always stores a marker. It cannot see a restore to the middle of a snapshot. And if a puller of that release divides a table while one of this release runs another of its parts, that part may stop for no good reason.

A position grows by about 35 bytes, and a head by as much for each part. A takeover reads etcd once more. A file sink's part reads the newest marker of every chain when it first opens in an epoch.
