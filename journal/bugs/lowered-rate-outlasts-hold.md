# An update can slow an exact snapshot until it outlasts its hold

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed** `update --scan-rate` took a rate that `create` refuses.

**Cause** Only a create and a seek made the check.

**Open.** A refusal was added, and taken out again when an existing test failed on it. Lowering the rate is the manual's brake for a scan that hurts the store, so it must always work.
Nothing is lost in silence: the rate can be raised again, `describe` gives the hold's deadline, and a snapshot that misses it fails with the reason.

**Left to try.** Say so in the update's answer, and in the status.

**Test.** `test.TestACrawlingSnapshotDoesNotPinHistory` shows that outcome, and has the expected failure.
