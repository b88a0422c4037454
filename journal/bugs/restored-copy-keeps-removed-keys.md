# A restored copy that was rebuilt kept keys that had been removed

**Found by** an independent model-run test of the clients.

**How it showed.** A copy was restored from before a removal and a seek, and sought with a snapshot as the manual says. It kept the removed keys, and had deleted rows once they were followed again.

**Cause.** A snapshot's `Clear` covers the followed keys only. The refusal of the old position also advised leaving it out, which skips every change since the backup.

**Fix.** If keys have ever left a part, a seek with a snapshot begins with `Reassigned`, and those keys are cleared when they come back. A `Clear` of them at the seek was rejected: they may have been handed to another subscription that writes to the same database. So a restored copy that several parts share can keep keys that are not followed, until they are. The errors and the manual now tell a restored copy to seek.

**Test.** `catalog.TestKeysThatComeBackAreClearedFirst`, and `test/editions`.
