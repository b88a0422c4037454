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
