# The last release's `export` dropped the id by which an import notices a loss

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Against upgraded pullers, the command of `5f0f7990` saved a file with no `last_shard_id`. Its import passed an unsafe recovery. No release had this.

**Cause.** The field was added within format 6.

**Fix.** Exports have format 7, so that command is refused.

**Test.** `protocol.TestAnExportIsRefusedToAProgramThatWouldDropSomeOfIt`.
