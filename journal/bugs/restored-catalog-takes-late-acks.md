# A restored etcd took acknowledgements from consumers that it should have fenced

**Found by** the history check, in seeds 9136, 9141 and 9145, where we excused it, and then in 10004.

**How it showed.** After a restore, a part resumed at a position that was acknowledged long after the backup. No copy was seen to be wrong, but a consumer that had been replaced could have set its successor's position.

**Cause.** There were two.

- An acknowledgement was checked only against the head's session, also while the restored head waited for its new epoch.
- To hold a subscription, the catalog added one to each session. That is the very number which the first takeover after the backup had got, so the hold let that consumer back in.

**Fix.** Only a subscription that is served takes an acknowledgement. A hold numbers its sessions from the store's time, as an import does.

**Test.** `TestARestoredCatalogTakesNoAcknowledgementFromBeforeItsRestore`.
