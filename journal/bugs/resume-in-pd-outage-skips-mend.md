# A resume during an outage of PD skipped the mend

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** PD was frozen for 7 s. The resume of a returned sink succeeded, and its copy froze under the old epoch.

**Cause.** A witness that could not be read counted as one with nothing to say. Only PD's knows of other clusters.

**Fix.** A start, a resume, an import and a create after a delete fail with `UNAVAILABLE` while PD's notes are out of reach. So a resume now needs PD, though a pause does not. A bad disk, or a PD that refuses the request, is still done without.

**Test.** `catalog.TestNeitherAResumeNorAStartGoesOnWithoutTheStoresNotes`.
