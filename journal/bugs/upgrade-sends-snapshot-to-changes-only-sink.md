# The upgrade alone sent a snapshot to a sink that takes only changes

**Found by** an independent model-run test of [the fix for an heir with no snapshot](clear-takes-heirs-changes.md), which had brought it.

**How it showed.** Under `9d9df55`, keys were removed from one sink while a sink with `--start now` delivered them to the same webhook, and the clear was acknowledged. After the upgrade, that sink got a clear and all the rows of those keys.

**Cause.** An heir gets rows unless the operator has said `--changes-only`. An earlier release's records cannot say so, however old the clear.

**Fix.** For a clear that an earlier release has delivered, such an heir gets only a later epoch, which saves its coming changes. A clear that is still owed goes out under this release, and so brings the rows as any other does.

Rows would mend a shared copy, and harm a receiver of events, and nothing tells the two apart. But a shared copy has lacked those keys ever since the clear, in plain sight, and a rescan mends it at any time. Rows that were sent cannot be taken back.
So the changelog lists that copy among the others that an earlier release has left wrong. Repeating the changes instead would suit both, but their history is not held.

**Test.** `catalog.TestAClearThatAnEarlierReleaseDeliveredSendsNoRowsToASinkOfChanges`.
