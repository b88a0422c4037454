# The DROP that ends a swap by hand empties an archive in files or behind a webhook

**Found by** the design of [the archives' rule](../archives-keep-everything.md).

**How it shows.** An archive skips `delete` but not `drop`. A table is copied, swapped by `RENAME`, and the former one dropped. Every row that the archive had kept goes with it.

**Cause.** By the letter that is a `DROP` which is not skipped. The source passes over only the names that gh-ost and pt-online-schema-change give. A replica knows a swap by the names that its tables have had, and these sinks store no such history.

**What would fix it.** The source could remember which tables a swap has displaced, in the subscription's list, and name no removal for them. That has not been tried.

**Test.** `test/tables.TestAnArchiveHasJustTheRowsThatItMustKeep`, which is expected to fail.
