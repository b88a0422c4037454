# The readers of an archive hide a renamed table's earlier rows behind the next table of its name

**Found by** random histories of archives, with renames, swaps, repartitionings and seeks. `5f0f7990` has it too.

**How it shows.** An archive in files keeps a table's rows through a `TRUNCATE`, a dropped partition or a repartitioning. The table is then renamed, and another takes its name. For each key that the new table has, the readers no longer give the kept row. Its file is still there.

**Cause.** The readers put a file under the name that its table had when it lost that physical id. A rename takes only the present ids along, where a replica's takes all the rows.

**What would fix it.** A definition could name the id that its table had before, and both readers could follow that chain to the last name. But an online schema change renames the table too, so all its dropped partitions would then be read under the leftover's name, and no longer under its own. Giving only the hidden rows a name of their own would avoid that. Neither has been built.

**Test.** `files.TestTheRowsOfATablesFormerIDOutlastTheNextTableOfItsName`, which is expected to fail.
