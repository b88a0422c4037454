# A tombstone from a backup of etcd vouched for an outdated export

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was deleted before the backup, and imported and changed after it. After the restore, the same import sent no rows, and the keys that had been cleared stayed missing.

**Cause.** A restore made every subscription doubtful, but no tombstone.

**Fix.** A tombstone records the last restore. After another, it still says what is owed, but matches no export.

**Test.** `catalog.TestATombstoneFromABackupVouchesForNoExport`.
