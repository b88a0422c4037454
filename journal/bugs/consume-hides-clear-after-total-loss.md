# `consume --ack` hides the `Clear` that a copy needs after a total loss

**Found by** a model's review of the manual's caveats, and shown by an independent model-run test.

**How it showed.** PD's etcd and the puller's disk were lost, a row was deleted, and the subscription was created again. A copy that applied `consume`'s lines kept that row.

**Cause.** `consume` left out the first `Clear` and `Reassigned` of a name that it took for new. After such a loss every name looks new.

**Fix.** With `--ack`, both are printed wherever earlier rows may be: in a pipe, and in a file that has lines. A peek resumes nothing, and still begins with the rows.

**What failed.** The first fix printed them always. Three earlier reproductions then failed, since they count or parse the lines of a first snapshot in a new file, as users' scripts may. A file that begins with the snapshot has no row to clear, so it is now spared.

**Not covered.** Whoever loads such a file over an older copy must give the subscription a `--copy`. Nothing that a puller can read tells a total loss from a first start.

**Cost.** A pipeline that reads a first snapshot with `--ack` gets two more lines, as it already did after any seek.

**Test.** `TestAConsumerOfANewNameIsToldToClear`.
