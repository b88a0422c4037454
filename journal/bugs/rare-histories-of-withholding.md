# A few histories in a million fail the model of withholding

**Open.**

**Found by** [the model](../rules-apply-forwards.md#the-million).

| History | How it shows | Cause |
|---|---|---|
| 300,530,701 | **A leak.** In lost history, a withheld column and another exchange their names, and both are converted. A seek prints the table's columns, and then sends the secret | Both have new ids and listed names, so each is taken for its namesake |
| 300,267,832 and 300,693,025 | The last rule that withholds has gone, and a flashback brings back a widened table. After a seek, a tool's table for it waits too. The status or the seek says so | The table waits, and a tool's table has its original's terms |

**Tried.** Taking every converted column for any whose id has gone closes the first. But it left out a converted column of a table that had also dropped its secret, which `tables.TestWhatIsWithheldStaysSo/readded` forbids.

**Left to try.** Do that only after lost history. And refuse a seek that would leave a table waiting under any rules that withhold nothing, and not only under none.

**Test.** `view.TestRareHistoriesLeakNothingAndMissNoTable`, which is expected to fail.
