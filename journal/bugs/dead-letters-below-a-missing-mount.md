# Dead letters go to one machine's own disk if its mount is missing

**Found by** a model's reading, after [the same fault in the file sink](first-run-binds-an-unmounted-folder.md), and shown by a unit test.

**How it showed.** A process whose `--sink-dir` lacked its mount made the dead-letter folder there, stored a refused row in it, and went on. The mount then hid the row's only record.

**Cause.** Storing a letter made any missing folder, and so did the checks that nobody had asked for.

**Fix.** Only the check of a `create` or an `update` makes the folder. A sink that finds none retries, and says to look for the mount. Earlier releases' checks made it too, so no migration is needed.

**Not covered.** A mount that is missing during that very command. A name in the folder, as the file sink has, would need a place in the catalog and in exports. The row's key is in the subscription's status either way.

**Cost.** Whoever removes the folder itself must make it again.

**Test.** `files.TestNoDeadLetterIsStoredBelowAMissingMount`.
