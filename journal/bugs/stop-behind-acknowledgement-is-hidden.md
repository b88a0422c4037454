# A file sink that its rules had stopped did not show as failed

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** An idle file sink had `--columns '!email'`, on a table whose key is computed from that column. The upgrade stopped its stream, as it should. But the state stayed `running`, so no alert fired.

**Cause.** A stop counts until its part acknowledges something later. An idle file sink opens at its last marker, which is before its acknowledgement, so the stop looked as if it had been passed.

**Fix.** A stop is noted no earlier than what the part has acknowledged.

**Cost.** None.

**Test.** `catalog.TestAStopBeforeWhatWasAcknowledgedIsShown`.
