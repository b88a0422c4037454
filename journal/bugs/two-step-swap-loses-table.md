# A table that was swapped in by two renames stayed held back

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** `contacts` was rebuilt with a further column, and so looked like the narrowed `users`. After a swap in two statements, a replica had no `contacts`.

**Cause.** Only a swap in one commit, or a twin's name, ended such a hold.

**Fix.** A table that is held back at its creation also notes the sent tables of its database that it looks like. It may take any of their names.

**Cost.** Each new held table is compared with every table of its database. Not measured.

**Test.** `view.TestWhatEndsAHold` (`two renames`).
