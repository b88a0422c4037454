# A slow puller mended or held a sound subscription

**Found by** the catalog's own test of faults in a bubble, about once in twenty plays of one seed, with a link to etcd of up to 3 s.

**How it showed.** A confirmed position went back by half a second, and its consumer's session ended, though nothing was restored. A copy with a snapshot could have got all its rows again. After an import and a change, the subscription was held.

**Cause.** A heartbeat reads the ledger, and then judges the cached heads. If two commands came in between, the head named a claim that the mirror lacked, which is just how a restore looks. The code allowed for a head that is older than the mirror, and not for one that is newer.

**Fix.** Only a read of the ledger that began after a head was learned may speak against that head. Otherwise the ledger is read again first.
Leaving such a head undecided was rejected: the heartbeat would then have told a new owner that this puller had stopped serving it.

**Test.** `catalog.TestAHeadThatIsNewerThanTheMirrorIsNeitherMendedNorHeld`. The seed then passed 96 plays of 96.
