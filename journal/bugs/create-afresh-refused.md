# A folder or a table refused a subscription that was created afresh, as the manual prescribes for an old export

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The manual says to create a subscription again if its export is too old. A file or PostgreSQL sink refused that until its place was emptied.

**Cause.** A folder or a table belonged to one subscription's id, and the new one has another.

**Fix.** A place now records its store: a folder in the name of an empty file, with the subscription's name and the files' shape, and a table in the comment of its progress. A later subscription of that name and store inherits it. The store's ledger gives a name to one subscription at a time, so the former one is gone or held.
A table's rows are replaced as with `adopt=true`. A folder loses no file. Its chains go on, after a marker that clears the earlier epochs, which is what a seek with a snapshot shows a reader.

**What failed.** Two earlier fixes went by the name alone. In trials, a namesake put its rows into a live owner's chain, and a staging cluster's deleted a live table's rows. The ledger came later, and the store was all that was then missing.
Having each part clear its own keys was weighed, and dropped: a part that is added later also has no marker of its own, and would clear rows that nothing brings again.

**Limits.** If the former subscription claims its name back, its sink stops at the later one's files, and says how to go on. An independent model-run test found that it first said only to empty the place.
A place that no writer of this release has opened names no store, and still refuses, with its remedy.

**Test.** `sinks.TestASubscriptionThatIsCreatedAfreshTakesItsFormerPlace`, with a second store that is refused, and `files.TestOnlyALaterNamesakeOfTheSameStoreAndShapeInheritsAPlace`.
