# A mend made an abandoned state pass for the later one

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A sink was moved to a second cluster and given more keys. A puller of the first restarted. The import of that cluster's next export paused the running sink, and took the keys away.

**Cause.** An export had only the epoch, which a mend raises. The catalog itself already knew the epoch that its state was from.

**Fix.** Exports carry that too, as `restored_epoch`, and an import goes by it. This also covers an export that is taken between a restore of etcd and the import of a later one.

**Test.** `catalog.TestAMendMakesNoExportTheLaterOne`.
