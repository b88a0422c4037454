# An earlier command's export dropped `--keys-only`

**Found by** an independent model-run test of the removal of code for earlier releases, which caused it.

**How it showed.** The command of `9638e84` saved an export without that setting. After its import, values were sent.

**Cause.** The check that refused such an export went with the other code for that release.

**Fix.** [A program must name the format of exports](older-export-drops-sink-identity.md), whichever release it is of.

**Cost.** None beyond that rule's.

**Test.** `protocol.TestAnExportIsRefusedToAProgramThatWouldDropSomeOfIt`.
