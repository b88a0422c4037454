# A file sink never came as far as the DDL that stopped it

**Found by** an independent model-run test of files and webhooks.

**How it showed.** A column that `--where` tests was renamed in a busy table. The sink stayed seconds before that, so no condition suited all that it owed.

**Cause.** The stream failed before the next flush was due, at every try.

**Fix.** What has been written is flushed when the stream stops in that way.

**Cost.** None.

**Test.** `sink.TestASinkGetsAsFarAsWhatStopsItsStream`.
