# An Iceberg commit lost what others had set, used field ids again, and expired the tag's snapshot early

**Found by** a model's reading of the sink against Iceberg's specification.

**How it showed.** In a folder a tag's age, statistics and comments went at the next commit. After a loss of the states, ids began again at 3. With `compact-interval` above `retain`, the tag's snapshot expired as soon as the tag moved.

**Cause.** The metadata was written back from the sink's own struct. The layout counted by itself. `retain` ran from the next snapshot.

**Fix.** A commit edits the JSON that it loaded, and follows a tag's age. A table of format 3 stops the sink. A new layout counts from the catalog's last id. Each snapshot names the tag's, which stays as long as it does.

**Cost.** One more load for each new table.

**Test.** `iceberg.TestACommitKeepsWhatOthersHaveSetAndLeavesNoGapInTheLog`, `TestATableOfALaterFormatStopsTheSinkUntilItIsDropped`, `TestAfterTheStatesAreDeletedOldFilesGoAndFieldIDsAreNew` and `TestTheTagsSnapshotIsInOrderAndStaysForRetainOnceTheTagMoves`.
