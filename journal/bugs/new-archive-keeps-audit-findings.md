# A replica that became an archive never got its watermark back

**Found by** an independent model-run test of the replicas, as a lead.

**How it showed.** It had an extra row. After `update --skip delete` it advised `verify --repair`, which an archive refuses.

**Cause.** Only a comparison ended the audit's findings, and an archive has none.

**Fix.** The sink has those tables sent again.

**Test.** `test/replicas.TestRules`, "a rescan ends the differences that the audit had found before it became one".
