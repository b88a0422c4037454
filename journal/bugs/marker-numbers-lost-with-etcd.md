# If a folder was restored and etcd had lost its numbers too, they were used again

**Found by** reading [the fix for imports](marker-numbers-still-reused.md), and then shown on the real programs.

**How it showed.** A folder was restored from a backup. So was etcd, or the backup's export was imported into a new one. The folder was then right, but a reader who went on from marker 37 lacked rows for good. An import over a day after the delete, or from before a move, knew no more.

**Cause.** Only the folder, the catalog and the reader ever knew how long the chain was. To the sink, a restored folder was the same as one whose sink had stopped at the backup.

**Fix.** The [witnesses](../witnesses.md) hear of a ceiling for each chain, 33 to 64 above its last acknowledged number (`catalog/ceilings.go`). After an import or a restore of etcd, a part counts all up to that as used, and fills them.

Filling as many as the time since the last marker allows was rejected: an intact folder would wait for 17,000 after a day's outage, and `flush-interval` may have changed. So was telling the exact number now and then, which misses any backup that is younger than the last note.

**Costs and limits.** After any import or restore of etcd, each part of a file sink adds up to 64 empty markers, and a second's worth more, though its place is intact. At first it also [took the place for restored](ceiling-taken-for-restore.md).
Each puller writes a note to PD and to its disk for every 32 markers of a part. A ceiling that no witness took in time understates, and [every witness can be lost](etcd-lost-with-every-witness.md).

**Test.** `catalog.TestTheWitnessesKnowTheMarkersNumbersThatEtcdHasLost`.
