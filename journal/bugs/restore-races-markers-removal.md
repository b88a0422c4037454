# A file sink removed a marker that a restore had just brought

**Found by** reading [the fix for a restore under a running sink](sink-eats-restore-in-progress.md). A seeded test then showed it, and a second way to the same loss.

**How it showed.** In 13 of 60 seeds the chain ended with a gap, or with changes out of place.

**Cause.** The sink removed markers at numbers that the backup might still bring, in three places:

- A writer looked at each void marker and then removed it. The restore could replace it in between.
- A writer withdrew its own filler once the restore had replaced the one before, with the same race.
- Whether a takeover was on trial was judged by the newest note. If a writer died while it filled the lost numbers, its successor's note ended that trial, and the backup's marker there was removed as a late one. That needed no race.

**Fix.** The sink writes only fillers at those numbers, and now removes none of them. The next writer takes void fillers as its own, and removes only the void markers above, which no backup has. Each takeover records its own trial, in `trial_since`.

A conditional delete was rejected. A folder could imitate one by a rename, but not every bucket has one, and the S3 client cannot send it. So was stopping until a `resume`, since the sink can recover by itself.

**Cost.** A filler that is kept has an earlier `resume_ts` and `position` than the backup's markers before it.

**Test.** `files.TestASinkRemovesNoMarkerThatARestoreBringsAtAnyMoment`, which also passed 1,500 seeds, and `TestAFillerStaysThoughARestoreHasReplacedItsPredecessor`.
