# A sink that had yet to open its receiver was missed by a hand-over

**Found by** an independent model-run test of [the hand-over](revived-sink-freezes-successor.md).

**How it showed.** A paused sink was moved to a receiver. Another with the same keys delivered there, and was deleted. After the resume, all that the first one sent lost to the other's rows.

**Cause.** A sink's place is known only once it has opened it.

**Fix.** The mark of a place that was left now has the time. A sink that first opens a place takes a new epoch if that is later than its own. It has delivered nothing there, so it needs no more. One that had, under a release that stored no place, scans its keys too.
Storing the place at the create or the move was rejected: an import and an earlier release's records would still lack it.

[A race was left](first-open-races-hand-over.md), and fixed later.

**Test.** `catalog.TestASinkThatFirstOpensAPlaceOutbidsThoseThatHaveLeftIt`.
