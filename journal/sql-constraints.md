# When valid data breaks a table's constraint

The store never has two rows with one seat, and yet the table may. Parts commit by themselves, rows are written in key order, and another table's sink may be behind. The sink [retried for ever](bugs/constraints-retry-for-ever.md).

| Option | Outcome |
|---|---|
| Refuse such a constraint beside several parts | Stops tables that work today, since most never swap a value. Does nothing for foreign keys |
| Retry for a while, and stop | A swap can then never pass |
| Commit what fits, keep the old position, and replay | The replay writes older values, which may clash in turn. Nothing shows that it ends |
| Store the blocked change with the position, and go on. **Chosen** | Needs a bound, and a rule for a change of parts |

Only the last was built.

- **A swap needs one side to let go.** So a change that waits has its key's old row deleted. With one part that happens within the transaction, and nobody sees it. With several it waits two seconds first, since the other part is usually just a flush behind.
- **Patience is counted in every part's watermark,** and not by the clock alone. Otherwise a part that is down, or still loading, would have another's valid rows refused.
- **Deferred constraints stay deferred until one fails.** Checking them at once names the row, but has a transaction that was valid as a whole searched row by row. So that is switched on by a failed commit, and off ten minutes after the last trouble.
- **At a change of parts, a waiting change stays with its part's number.** Copied to all, as the keys that were left out are, it could lie in a part that never ran, and overwrite a later value after the next change. If its key moves with no scan, it is listed as left out.

## What a trial under load found

Four writers swapped the values of 1,000 random pairs among 2,000 rows, in about 15 seconds. That ran once for each of four kinds of constraint, before and after two fixes. The first version had passed every test of one swap.

| | Deadlocks | Whole again after the load |
|---|---|---|
| First version | 11 to 52 | In 15 s, in 22 s, not in 40 s, and once a valid row was refused |
| With both fixes | 0 to 2 | In 3.4 to 4.2 s |

- **Parts take turns** while they have waiting changes, and after a deadlock. Side by side, each waited for values that another's open transaction had touched.
- **A part's partial watermark stands still until its waiting changes have let go of their old rows.** The others took it as its word that they had.
