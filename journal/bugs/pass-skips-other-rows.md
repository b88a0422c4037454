# `pass` let a sink leave out rows that nobody had passed

**Found by** an independent model-run test of the clients and sinks.

**How it showed** After one key was passed, the sink also left out a refused row of another key with the same first 128 bytes. It also left out a later bad value of the passed key, which came in the scan of a `change`.

**Cause** A key was named by its first 128 bytes alone. A pass covers the snapshot of its own epoch, and that was tested against the epoch in which the part had started, though a change raises it without a restart.

**Fix** A long key's name ends in a digest of the whole key, and is 128 bytes long, so that the name and the key both work with `pass`. The test takes the epoch of the rows being written.
A long key that an earlier release passed no longer matches, so a sink that is not yet past it stops once more.

**Test** `TestPassTellsLongKeysApart` and `TestPassDoesNotCoverTheScanOfALaterChange` in `test/sinks`.
