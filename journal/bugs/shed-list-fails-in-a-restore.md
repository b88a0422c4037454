# A list with no room for its tables failed its subscription during a restore

**Found by** reading, and then shown by its test.

**How it showed.** A list that is too large leaves out the tables that the rules alone decide. If its command ran during a restore, each of those counted as changed since, and the seek that was advised made the same list.

**Fix.** The list keeps a sum of the hashes of what it leaves out, and the tables are compared with that. Passing them unseen would have let a backdated rename of an excluded table through.

**Test.** `view.TestAListThatHasNoRoomForItsTablesStillKnowsWhatItsCommandSaw`.
