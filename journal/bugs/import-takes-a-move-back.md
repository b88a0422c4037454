# An import took a sink back to a destination that it had left

**Found by** an independent model-run check of clients' records.

**How it showed.** A sink was moved to another folder. An earlier export was imported, or etcd was restored and the subscription claimed. The sink filled the former folder with no word. The later one got nothing more, and `update` then refused it.

**Cause.** A backup's position and receipts are those of its own destination, so [the latest terms](../restores.md) count only for that one. The manual said that a URI never goes back.

**Fix.** Such an import is refused unless it has `--claim`, and a held subscription says what a claim would do. After a restore the claim still takes it back, so the reproduction, which claims unread, still shows that.

**Wrong guess.** That correcting the manual would do, since one `update` would mend it. The tester showed that the later folder is then lost for good.

The first fix missed a sink that had been moved and then removed. One that was deleted and created elsewhere is another subscription, and is not asked about.

**Not built.** Going on at the later destination. That needs its check, and a move, within the import.

**Test.** `catalog.TestAnExportFromBeforeAMoveKeepsItsOwnDestinationsLastURI`.
