# Stricter checks of the model showed two leaks and three silent changes

**Found by** [the model of withholding](../rules-apply-forwards.md#a-stricter-model).

| History | How it showed | Cause | Fix |
|---|---|---|---|
| 200,102,929 | A consumer that lagged got a newly withheld column, under its former name | A tool had exchanged two names in its shadow table, before the position | A narrowing also goes back by the ids that the tools give, if those belong to another name |
| 200,104,032 | An answer sent a withheld column from the stop, and not from the command | A column that was left out under its own name lost its former, excluded one at the next DDL | It keeps both |
| 200,001,338 | A change sent a table that it did not name or print | An admitted table from outside the rules got an unlisted name. Streams let it wait, and the command listed it | A rename lists only a table that was listed or sent |
| 5,002,363 | A table left the copy from a DDL until the answer, with no word | It had been renamed out of the rules, and got a partition there | That is a stop of a table which the copy has, so the answer counts from it |
| 200,021,595 | A column was missing from a stop until the answer, with no word | The table had got a shadow table's name, and so its original's terms | The command and the status name the table |

**Test.** `view.TestHistoriesThatOnceLeaked`.
