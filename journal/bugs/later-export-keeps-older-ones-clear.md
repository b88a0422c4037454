# A later export did not undo the clear that an earlier one's import had sent

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A sink that takes only changes was deleted. An older export was imported, which cleared the keys that were added since, and then the latest. Those keys' earlier changes stayed void.

**Cause.** The second import went back only as far as the first one's replay had come.

**Fix.** It also goes back to the add of any keys that the state which it replaces has cleared. If that history is gone it sends rows, as for a replay that is lost.

**Test.** `catalog.TestALaterExportReplaysTheKeysThatAnEarlierOnesImportCleared`.
