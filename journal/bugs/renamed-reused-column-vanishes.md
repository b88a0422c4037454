# A column with an undone one's id was withheld once it was renamed

**Found by** an independent model-run test of the rules for tables.

**How it showed.** After [a flashback had freed the id of `ssn` for `note`](flashback-hides-next-column.md), `note` was renamed `memo`. It no longer came, even in a snapshot.

**Cause.** The record that an id is another column's counted only under the name with which that was added.

**Fix.** An ordinary DDL carries the record to the column's next name, unless it was withheld under the last. The record now cancels only older aliases. It used to cancel all, so a column that became `ssn2` and then `note` again got out.

**Test.** `view.TestANewColumnWithAnUndoneOnesIDIsSentButNotOneThatAFlashbackBrings`.
