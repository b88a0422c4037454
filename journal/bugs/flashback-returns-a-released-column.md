# A flashback brings back a column that a command released in silence

**Found by** [the allow-list's model](../allow-list.md), at history 205,815.

**How it shows.** A renamed table is held to the list of columns of its former name. It drops a column that the list left out.
`change --columns 'TABLE: *'` then releases the list, and prints nothing, since no present column is newly sent. A flashback to before the drop brings the column back, and streams send it.

**Cause.** `release` in `tidb/view` compares only the present columns. The rule does say that the table is sent whole, but each value that was withheld must first be named.

**Fix.** Where rules withhold, a flashback that gives a table a column which would be sent stops the stream, as one that brings rows does. The command that answers prints the table.

The first plan was for each entry to keep its dropped columns. But a command knows only those that an earlier one recorded or that its trail has, and an entry would have to carry them through renames that no command sees. The rule needs no record. Its cost is a stop where the column had been sent before its drop.

**Test.** `view.TestHistoriesThatOnceLeaked`.
