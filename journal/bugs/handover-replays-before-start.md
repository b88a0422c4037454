# A hand-over sent a sink changes that it was never asked for

**Found by** an independent model-run test of [the hand-over](revived-sink-freezes-successor.md).

**How it showed.** A paused sink was deleted. Its heir, which takes only changes, got some from before its own creation, or some that a seek had skipped.

**Cause.** The heir is sought back to the leaver's position, but not behind its start. A hand-over's own seek raises that start, so an earlier fix had dropped the limit after any seek.

**Fix.** A seek records since when every change has been asked for, and where the gap before that began. Only a seek that skips raises it. The heir goes back no further.
If it had delivered changes before that gap which the leaver has not reached, it scans the shared keys instead. So it does after an import, since an export does not have the record.

**Test.** `catalog.TestAHandOverRepeatsOnlyChangesThatTheHeirWasAskedFor`.
