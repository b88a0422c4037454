# After a restore, new changes came under marker numbers that a reader had passed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A folder was restored from marker 15 to marker 7, while its sink was paused. The sink wrote 8 to 15 again, with all changes up to the present. A reader who waited for 16 lacked 552 of 1,581 rows, under fresh watermarks.

**Cause.** A writer went on from the end that it found, and nothing else knew how long the chain had been.

**Fix.** Each acknowledgement's receipt now has the highest number that the part has used. Seeks, changes and exports carry it on, also when they ask for no rows any more. Only a move drops it.
A writer that finds fewer first fills those numbers with markers that list nothing, and a second's worth more for the acknowledgement that may have been due. A reader anywhere in the lost stretch then gets the catch-up, of which it has had a part.

A jump in the numbers was rejected, since readers wait for the next one. So was a new rule for readers, which the released ones would lack.

**Costs and limits.** The fillers are added one by one, with every check of a marker, since a crash must leave no gap. A day's backup at the default interval means 17,000 of them before the first row, and the part says so meanwhile.
The number is as old as the last acknowledgement that the catalog has: `9d9df55` recorded none. [Imports and ended parts](marker-numbers-still-reused.md) first forgot it.

**Test.** `sinks.TestARestoredFolderListsNothingUnderNumbersThatAReaderHasPassed`.
