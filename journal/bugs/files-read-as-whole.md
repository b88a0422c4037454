# `rows.sql` gave part of the rows, with no error

**Found by** an independent model-run test that followed the manual as a user would.

**How it showed** After the oldest markers were deleted, as the manual allowed, it gave 3 rows of 13. During a snapshot it gave 85 of 4,000.

**Cause** It took whichever markers it found. And the markers could not show three other holes: a subscription that had skipped rows, the lost chain of a part that a change had ended, and whether deleted markers still mattered.

**Fix** Markers have three more fields for those: `partial`, `ended_parts` and `clears_all`. The view `rows` fails unless the [checks](../../docs/files.md#reading-the-current-rows) hold.

| Other way | Why not |
|---|---|
| The reader works out whether clears cover every key | It does not know the followed keys, and each reader would need the arithmetic of hashed ranges |
| Demand a chain for every part that any marker counts | A part that ended before its first marker would make the place unreadable for good |
| During a scan, give the rows as of the last whole epoch | After keys are added, that is again part of the rows with no error |
| `error()` in the view's `WHERE` | It is evaluated for each row, so a filter that matches none would give a wrong empty answer |

A running part's newest markers can be deleted unnoticed. Its rows are then those of an earlier watermark, as in any copy of the place.

**Test** `TestDuckDBGivesEveryRowOrAnError`.
