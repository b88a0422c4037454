# A file sink deleted the files of a restore that was still under way

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A lost folder was unpacked from its backup over 20 s, while the sink retried. It ended as `delivering`, with a gap, markers whose files were gone, and half of the keys wrong.

**Cause.** The sink took the newest marker so far for the chain's end, and went on from there. It swept the backup's next files as a dead writer's, and removed a restored marker as a late one.

**Fix.** Nothing says when a restore is over, so a catch-up is now on trial (`files/restore.go`). A writer that finds fewer markers than [were acknowledged](restore-reuses-marker-numbers.md) first leaves a note of its session at the top of the place.

- No file of an earlier session is swept from then on.
- If the backup goes further, its marker replaces the writer's first, which every writer looks at. The markers that followed are then void, and the next writer removes [those that are not fillers](restore-races-markers-removal.md) and goes on from the backup's.
- A marker that lacks its files is removed only if its number was never acknowledged. Otherwise the rest may be on its way, so the sink waits and says so. It also retries at a marker that is half written.
- A writer that finds no `_fairfeed-place`, or another, no longer tidies that place.

Waiting until the place stands still was rejected: it delays every catch-up, and fails for a restore that stalls. A flag in the markers was too, since a try that adds none has already taken the acknowledgement back.

**Costs and limits.** One more listing for each takeover. The unlisted files of a crash just before the restore stay, as do those of void markers. A displaced owner's marker that lands after a restore, and whose writer is dead, must be deleted by hand.
A restore that stalls for over an hour, across a takeover, goes unseen. Pausing avoids all of this.

**Test.** `files.TestASinkThatRunsWhileItsPlaceIsRestoredEndsWithEachChangeOnce`, most of whose 40 seeds fail without the note; 600 pass with it. Also `TestADeadWritersLateMarkerGoesThoughTheChainIsBehind`.
