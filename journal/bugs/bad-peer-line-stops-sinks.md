# An access file that had lost its peer token made the pullers refuse each other

**Found by** an independent model-run test of the fixes to the feed and the access file.

**How it showed.** The file was made again with an empty peer line. Sinks stopped, and `cluster status` called the pullers unreachable.

**Cause.** [Applying the good lines](wrong-access-file-keeps-tokens.md) took the missing peer token for revoked, while each puller went on presenting it.

**Fix.** A file with no peer token keeps the previous ones. Other tokens that it lacks are still revoked.

**Test.** `security.TestAFileThatLostItsPeerTokenKeepsThePreviousOne`.
