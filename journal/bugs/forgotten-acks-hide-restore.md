# After a loss of etcd, a file sink removed a marker that the folder's restore had just brought

**Found by** an independent model-run test of the clients and connectors. No release had it.

**How it showed.** etcd and a folder were lost. An older export was imported while the folder was still being unpacked. The sink ended as `delivering` over a gap, and a reader lacked 431 of 579 rows.

**Cause.** [An earlier fix](ceiling-taken-for-restore.md) put a writer [on trial](sink-eats-restore-in-progress.md) only below the acknowledged number, which an old export understates. So the backup's marker was removed as a former owner's.

**Fix.** The catalog says when it has forgotten acknowledgements: after a restore of etcd, or an import that no tombstone of its own has informed. Any number up to the ceiling may then have been acknowledged, and a writer below it is on trial.
Its place may still be intact, which its takeover records. An older session's marker there is then the backup's only if its predecessor is there too. A former owner's can land only once readers have deleted that.

Undoing the earlier fix would have brought back its loss.

**Costs and limits.** After such an import or restore, a dead writer's unlisted files stay, and a late marker above a restored chain's end must be deleted by hand, as the sink says.
Readers must wait for the restore's end, and for the sink to deliver again, before they delete markers.

**Test.** `files.TestASinkWhoseAcknowledgementsAreLostTooRemovesNothingThatARestoreBrings`, 35 of whose 40 seeds fail without it, and `TestACeilingDoesNotMakeALateMarkerPassForABackups`.
