# A paused sink's status named no runner while the part still wrote

**Found by** a chance failure of the conformance suite on starved cores. After a pause it waited until the status named no runner, and then copied an Iceberg folder, in which a temporary file vanished.

**The cause.** A process took a part off its list when it told the part to stop. A commit that was under way then still ended. The manual has operators pause before they restore a destination, so they had no true sign of when to begin.

**The fix.** A part stays listed until it has returned, or has hung for 4 s and been left behind.

**The test.** `sinks.TestAFolderThatHangsIsReportedAndKeepsNoProcessFromExiting` pauses a part that hangs. Without the fix its runner went after 0.65 s.
