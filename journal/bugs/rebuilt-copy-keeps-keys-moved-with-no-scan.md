# A rebuilt copy kept keys that had changed parts with no scan

**Found by** the model of editions, in a new kind of history. It was not seen on real processes.

**How it showed.** After `change --parts --changes-only`, a part's own copy was restored from an earlier backup, and the subscription was sought with a snapshot. The copy kept the rows of keys that were now another part's.

**Cause.** A rebuilt copy gets `Reassigned` only if keys have ever left a part, which was judged by the clears. Such a change clears nothing.

**Fix.** Any division counts. A seek, which forgets the division, remembers the keys in its place.

**Test.** `catalog.TestACopyThatIsRebuiltDropsKeysThatChangedPartsWithNoScan`.
