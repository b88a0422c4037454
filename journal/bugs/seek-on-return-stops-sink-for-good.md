# After a return by a seek, a file sink stopped for good

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** A file sink was moved to a second cluster and sought there. Back in the first, it was sought and resumed. It stopped and asked for a seek with a snapshot, and no such seek helped.

**Cause.** The seek raised the epoch above the other cluster's, so the resume mended nothing. Only an import or a mend makes the next generation a timestamp, so the folder's generation stayed ahead of every new one.

**Fix.** [The resume mends whatever came before it](change-before-resume-hides-return.md).

**Test.** `catalog.TestAFileSinkThatIsSoughtOnItsReturnGoesOn`.
