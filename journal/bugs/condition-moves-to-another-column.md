# A condition moved to another column of its name, and sent the withheld rows

**Found by** a tester, by hand. The model's DDLs had never touched the column that its condition tests.

**How it shows.** Under `--where 'shop.t: private = 0'`, `private` is renamed, and a new column gets that name with a default of 0. No row comes in between. The table is sent again, with every row.

**Cause.** A condition went by names, and a stream stopped only at a row that it could not test.

**Fix.** A stream stops before a DDL that gives a tested name to another column, and the table waits until a command names it. A converted column counts as the same. A replay under a new condition leaves out the versions in which its names meant other columns.

The model now has that DDL, in histories from 100,000,000 on. It found 7 leaks of the first fix in 3,000, all where one condition covers every table and a wildcard sends the tools' tables. A shadow table now waits with its original, and such a subscription's replays are settled like any other's.

One more came in the next 120,000 (100,171,178): an exchange took the rows of a table that waited into one that was sent. A table now waits if any table whose rows it gets does.

The cost is one stop for a migration that means to replace the column, and for a table that gets the column only after it is created.

**Test.** `view.TestAConditionThatMovesLeaksNothing`, `view.TestOnlyAnAnswerTakesAConditionToAnotherColumn`, and the case `retested` of `tables.TestWhatIsWithheldStaysSo`.
