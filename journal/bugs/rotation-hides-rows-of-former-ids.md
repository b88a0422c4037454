# The readers of an archive hid a renamed table's earlier rows behind the next table of its name

**Found by** random histories of archives, with renames, swaps, repartitionings and seeks. `5f0f7990` has it too.

**How it showed.** An archive in files kept a table's rows through a `TRUNCATE`, a dropped partition or a repartitioning. The table was then renamed, and another took its name. For each key that the new table had, the readers no longer gave the kept row.

**Cause.** The readers put a file under the name that its table had when it lost that physical id. A rename took only the present ids along, where a replica's takes all the rows.

**Fix.** A rename takes along every file that the former name then has. Both readers find the renames in the definitions, so earlier files are mended too. An archive's marker no longer sums up a rename with the DDLs before it, which hid it.

A chain of former ids in the definitions was the first plan, and would have mended only new files. The worry that an online schema change takes the kept rows to the leftover's name stands, but it already did so with the rows of the present ids, and does in a replica.

**Test.** `files.TestTheRowsOfATablesFormerIDOutlastTheNextTableOfItsName`.
