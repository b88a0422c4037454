# After a step of PD's clock, two clusters serve one name

**Found by** a model's review of the design, and shown by an independent model-run test.

**How it showed.** One cluster was cut off from PD, PD's time stepped 80 s ahead, and another cluster claimed the subscription. A later row reached the consumers of both.

**Cause.** The former owner stops after 68 s of elapsed time. The new one waited 75 s by PD's timestamps.

**Fix.** A listing also names a lease of PD's etcd, which its process renews before each heartbeat, and it lapses only once that has run out too. etcd counts a lease in elapsed time, and begins again after an election. A listing with no lease, as one from `f4bab5e9` or one that a witness put back, goes by its timestamp.

| Rejected | Why |
|---|---|
| The new owner watches the listing for 75 s itself | Every recovery in a new cluster would wait 75 s, however long the old one has been dead |
| The former owner stops at a timestamp from the store | One that is cut off from the store too would go on writing its backlog |
| Compare the machines' wall clocks too | One bad time server steps them all |

**Cost.** One more call to PD's etcd for each heartbeat. After PD restarts, a puller that was killed just before can count as running for 75 s more.

**Test.** `TestAStepOfPDsClockDoesNotEndAFormerOwnersTime`. The tests' clock now tells time that passes, which counts for leases too, from a step.
