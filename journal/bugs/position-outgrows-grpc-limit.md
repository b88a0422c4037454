# After many keys were added, checkpoints outgrew a plain consumer's message limit

**Found by** an independent model-run test of the clients.

**How it showed.** 120,000 prefixes were added among as many others. Every checkpoint had 5.9 MB, and a Python consumer failed at every reconnection.

**Cause.** A position lists the unscanned keys, and added keys that lie between followed ones take a range each.

**Fix.** A plain consumer's position is cut to about 1 MiB, by closing the gaps that hold fewest ranges. If it resumes from such a one, some scanned keys are scanned again, as from an acknowledged position. The Go client's stay exact, since sinks and `Batches` rely on that and have no such limit.

**Test.** `merge.TestAPlainConsumersPositionStaysSmallAndOwesEveryUnscannedKey`.
