# An update can slow an exact snapshot until it outlasts its hold

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed** `update --scan-rate` took a rate that `create` refuses.

**Cause** Only a create and a seek made the check.

**Tried.** A refusal was added, and taken out again when an existing test failed on it. Lowering the rate is the manual's brake for a scan that hurts the store, so it must always work. To hold history for as long as the snapshot takes would let one update stop the store's garbage collection for weeks.

**Fix.** The brake works, and the failure is no longer a surprise. Whenever an exact snapshot needs longer than its hold has left, for any reason, its reason says that it will fail and names two remedies. `update` and `describe` print that. If nobody acts, it still fails with the reason, and loses nothing.

**Tests.** `test.TestASnapshotThatIsSlowedPastItsHoldSaysSo` carries out both remedies. `TestACrawlingSnapshotDoesNotPinHistory` shows the failure.
