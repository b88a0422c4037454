# An update could slow an exact snapshot until it outlasted its hold

**Found by** an independent model-run test of the operator's tools, as a lead.

**How it showed** `update --scan-rate` took a rate that `create` refuses.

**Cause** Only a create and a seek made the check.

**Fix** An update that lowers the rate is checked too, for the rows that are left and the time that the hold has left. Raising a rate is never refused.

**Test** `TestARateAtWhichTheSnapshotWouldOutlastItsHoldIsRefused`.
