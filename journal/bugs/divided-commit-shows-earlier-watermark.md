# A divided commit could leave an earlier watermark beside later rows

**Found by** its author, by reading, before any release.

**How it showed.** With several parts, one committed its share of a window that was cut within a checkpoint, and the lead did not. The next owner could show a watermark from before those rows.

**Cause.** Only the lead stored how far the window went.

**Fix.** It stores that before any part writes.

**Test.** `test/replicas.TestRules`, "a part that commits a divided window's rows before the lead leaves no watermark beside them".
