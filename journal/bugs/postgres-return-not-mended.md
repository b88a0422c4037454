# A PostgreSQL sink stopped on its return, and blamed an import

**Found by** an independent model-run test of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md).

**How it showed.** After the manual's move and return, it asked for a seek with a snapshot.

**Cause.** A sink was listed with the witnesses once its destination had an identity in the catalog, which a table never has.

**Fix.** A table is listed by its URI. If that differs between the clusters, the sink still stops and asks for the seek.

**Test.** `catalog.TestEveryReturnIsMended`.
