# A replica that was adopted with no snapshot never showed a watermark again after a seek back

**Found by** a model-written test of `adopt=true` beside seeks.

**Cause.** The operator's word that the tables were right was kept for one generation only.

**Fix.** It passes to the next generation if that begins at or before the stored position, and is dropped otherwise.

**Test.** `TestReplicas`, in "TiCDC's replica is adopted".
