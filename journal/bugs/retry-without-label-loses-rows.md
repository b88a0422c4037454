# A second try of Lightning was never scanned if only the first had a label

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Lightning labelled an empty table, half filled it and failed. Over 30 s later it went on from its checkpoint with `pause-pd-scheduler-scope=global`, and so with no label. The replica kept two of four rows, under fresh watermarks.

**Cause.** A table that a label had covered was not counted among those that the tool may resume, on the guess that it would label them again.

Reading the rule showed two more ways to forget a first try, and tests of the watcher confirmed both:

- The second try ended while the first was still being surveyed, and so found none of its tables listed.
- A restore of PD's etcd took the first try's record away after the GC safepoint had passed its end. It was not put back, since no stream needed it.

**Fix.** A run is scanned for every table that the tool may have left half filled, labelled or not. It ends only after the earlier tries that have gone. A lost record is put back for as long as a tool may resume its tables, with its old end if no stream can need that.

Sparing those tables when the later run has some label was considered, and not built. A label does not say whose it is, so that of an `IMPORT INTO` beside the retry would hide it again.

**Cost.** Each run of Lightning now has the tables of its last run scanned again, and those of its last two days, as with BR.

**Test.** `imports.TestARetryIsScannedWhateverTheFirstTryLabelled`, `TestARetryIsScannedThoughTheFirstTryIsStillSurveyed` and `TestARetryIsScannedThoughEtcdLostTheFirstTry`.
