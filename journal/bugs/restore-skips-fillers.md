# A restore that kept existing files left the sink's fillers in the place of its markers

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A running sink's folder was unpacked with `tar --keep-newer-files`. That skipped the first fillers and overtook the rest. The sink went on from the backup's last marker, and no marker listed the rows of the skipped ones.

**Cause.** [The trial](sink-eats-restore-in-progress.md) saw a restore only if that replaced the writer's first marker.

**Fix.** A writer whose chain ends in a marker from before a trial looks for a later session's marker below it, at the numbers of that session's intents. While there is one it waits, and says to restore again with overwriting. A restore that overwrites ends the wait by itself.
Going on from the filler's position was rejected, since the backup's later markers would then list their changes twice, and out of order.

**Test.** `files.TestASinkWaitsWhileARestoreHasSkippedItsFillers`.
