# A seek lost the clear of a pending repair among withheld rows

**Found by** a model's reading of the code. A test of the catalog then showed it.

**How it showed.** A subscription with `--where` was asked to scan single rows again, and was sought with no snapshot before it had. The rows were still owed, but not cleared, so one that the store no longer had would stay in the copy.
A plain seek was right. It took either 50 later rescans and a finished one in the same table, or a subscription with no snapshot whose history had gone.

**Cause.** A clear inside a table may begin at a withheld row's key. So it is sent only if it has all that some edit asked for in that table. A seek forgot old edits, and merged others, whatever was still owed.

**Fix.** A seek keeps every rescan of which some keys are owed. If it has to merge one, it owes all the keys of the result.

**Cost.** With over 50 recent rescans, a seek may repeat some that had ended.

**Test.** `catalog.TestASeekKeepsTheClearOfAPendingRepairAmongWithheldRows`.
