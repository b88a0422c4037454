# A rolling snapshot of busy keys hardly moved on a small puller

**Found by** an independent model-run test of the core.

**How it showed.** With 128 MiB, 60,000 changes a second and pages of 1.5 s, a rolling snapshot of 300,000 rows was 14 to 26% done after two minutes, and stood still for up to 50 s. With 2 GiB it took 65 s.

**Cause.** The overlay remembered every key of the leg that had changed since its oldest page. When those outgrew its memory it forgot them all, the page was refused, and the next leg met the same.

**Fix.** An overflow ends the reads under way, and cuts the keys that are left in two, at the median of a sample of the changed ones. The overlay then remembers only the half that is being read, and each half may be cut again.
Before a portion is read, the leg's progress must pass every change that was sent, as for a new leg. An overlay that cannot double now grows by a third.

Remembering only the keys of reads under way would not do. A page is read as of the leg's progress, so the changes above that are needed for whichever keys come next, and one second of those was already too many.

**Cost.** The snapshot moves steadily, and took 119 s: the memory holds the changes of only a few shards, so scan slots stay idle. The status does not name memory as the reason.
Starting again from all the remaining keys after each portion, and letting doomed pages finish, was hardly slower.

**Test.** `leg.TestARollingSnapshotOfMoreBusyKeysThanItsOverlayHoldsEnds`.
