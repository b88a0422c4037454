# The readers hid the rows that an archive kept

**Found by** reading the readers after `--skip` was added.

**How it showed.** With `--skip truncate,drop`, `rows.sql` and `tables.py` gave only the rows from after a `TRUNCATE`, and had no dropped table.

**Cause.** Both read only the files of the present definitions' physical ids.

**Fix.** In an archive a file belongs to the table that had its id when it was written, and is read by that table's last definition with the id. So an exchanged partition's old files never meet another table's column ids. Definitions of one name are joined by columns' names, and the latest row of a primary key counts, since the key in the store has the physical id.

**Test.** `files.TestReadersGiveTheRowsThatAnArchiveKeeps` and `TestAnArchivesExchangedRowsStayWithTheirTable`.
