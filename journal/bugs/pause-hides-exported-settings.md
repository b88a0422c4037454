# A pause after a restore of etcd hid every setting of a later export

**Found by** an independent model-run test of the operator's tools, by reading. A test of the catalog then showed it.

**How it showed.** A sink's URI and the scan rate were set after etcd's backup. After the restore, the operator paused the subscription and imported the last export. That succeeded, and left the backup's URI and rate.

**Cause.** All settings shared one time, and the pause had made the catalog's the later.

**Fix.** The head has a time for each setting, and an import takes each from whichever side set it last. An export still has one time for all, as has a head that an earlier release has updated.

**Cost.** About 40 bytes in a head.

**Test.** `catalog.TestAPauseAfterARestoreHidesNoOtherSettingOfALaterExport`.
