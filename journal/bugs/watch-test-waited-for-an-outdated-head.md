# A test of the catalog's watch stopped waiting for its delete

**Found by** a whole run of CI. Repeating the test for 3 s had not shown it.

**Cause.** A new step changed the priority, which outdated the head on which the test later waited. So the test asked at once, and sometimes before the watch had brought the delete.

**Fix.** `catalog.TestWatchSignalsWhatChanged` waits on the latest head.
