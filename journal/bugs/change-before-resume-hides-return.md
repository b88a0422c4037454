# A change or a seek before the resume hid a return

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** Keys were removed in the second cluster. In the first, others were added before the resume, and the cleared rows never came again. After a seek in place of the change, [a sink stopped](seek-on-return-stops-sink-for-good.md).

**Cause.** The other cluster's epoch was compared with this one's, which a change or a seek raises without mending anything.

**Fix.** It is compared with the last create, import or mend. A seek with a snapshot before the resume so costs a second snapshot.

**Test.** `catalog.TestAReturnIsMendedWhateverTheFirstClusterHasDoneMeanwhile`.
