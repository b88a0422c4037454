# Batches lost rows after a change of parts

**Found by** two independent model-run tests, of tables as a stream and of Kafka, files and webhooks.

**How it showed.** One part had stored a `CREATE TABLE`, an `ADD COLUMN` and later writes, and the other had not. After a change of parts the new table lacked half of its rows, and the column had its default.

**Cause.** The new parts began at the slower position. Their list of tables undid the DDLs, and `Batches` then left out the changes that had been stored after them.

**Fix.** When a schema change is repeated, so are the later changes of the tables whose rows or values its undoing has lost. The position notes which those are, so that holds through a restart and a second change of parts. [The design](../debts-follow-tables.md) has the options.

**Cost.** After a repeated `ADD COLUMN` or widening, that table's later changes come twice, over rows that stayed.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL` and `TestCopiesAreRightAfterRandomOperationsBehindDDLs`.
