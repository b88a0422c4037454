# A file in a linked folder read another folder's rules

**Found by** an independent model-run test of two fixes to `apply`. No release has it.

**How it showed.** `tables: ['@../tables.txt']` in a linked folder read the file beside the link, and followed more tables.

**Cause.** Joining the paths removed `..` by spelling.

**Fix.** The path goes to the system as it is.

**Test.** `cli.TestAFileOfRulesIsFoundAsTheSystemFindsIt`.
