# A copy that goes by names is wrong if it resumes before a rename that it has applied

**Found by** the property test of [the fix for two seeks](two-seeks-keep-dropped-rows.md), with imports on seed 3 and a change of parts on seed 1. That test now leaves these cases out, and the one below has them.

**How it shows.** Two tables swap names, and a copy applies that. It then resumes before the swap, and ends with each table's rows under the other's name. It gets there in three ways:

- It neither stored nor acknowledged the position.
- An import took the acknowledgement back, and it stores no position.
- The parts were changed while one had passed the swap and another had not, and they share the copy.

**Cause.** `Tables` has the former names, which a copy by name cannot tell from the present ones. So it applies the swap twice.

**Whom it concerns.** Only a program that departs from the manual, which says to match by id, as it did at `f4bab5e9`. Copies by id are right in all three cases.
The file readers and the replicas go by id, a webhook's receiver is told to, and no example keeps tables by name.

**Tried.** A puller cannot know how far a copy has come without acknowledging, so the stream after a rename must suit a copy that has applied it and one that has not. Only sending the rows again does.
We built that: `findRows` emptied and rescanned every renamed table. The three cases then passed. It was not kept:

- Every copy by id, and every replica, would lose a table's rows and its watermark at each `RENAME`, until a scan had ended. The manual lists no such scan, and `schema.TestWhatEachDDLDoesToACopy` and `TestAPartitionIsScannedWhenItsLastImportEnds` failed.
- With parts and imports put back into the property test, a copy by name alone still kept a row too many, on seed 1. That was not traced.

A rescan at only an import or a change of parts was not built. It would leave the first case, and a current import promises to send no rows.

**Fix.** A consumer that must go by names says so, with `--copy-by-name`. Only its subscription then empties and scans a table at each rename, of the table or of a column, so no copy by id pays for it.

The row too many came back on all three seeds that were played with several parts, and only in the copy that knows no row's key. By reading, it has another cause than renames: a part's `Clear` lists the ids among its keys, and a table that has got a new id may have none there.
So such a subscription must have one part. The manual already asked that of a copy which does not store its rows' keys.

**Tests.** `tables.TestCopiesThatAreAheadOfTheirPositionAreRightAfterASwap`, and `TestCopiesByNameThatSaySoAreRightWhereverTheyResume`, which mixes unacknowledged reads and imports with seeks and changes.
