# `apply --prune` deleted the subscriptions of a linked folder

**Found by** an independent model-run test of moving from TiCDC.

**Cause.** The walk passed over a link to a folder in silence, as in a mounted ConfigMap, so no file seemed to name those subscriptions.

**Fix.** Links are followed, each folder once. Any entry that cannot be read, such as a link to a folder that is away, fails the command.

**Test.** `cli.TestAFolderIsReadThroughItsLinksOrNotAtAll`.
