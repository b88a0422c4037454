# As text, `consume` did not say that a partition was emptied

**Found by** an independent model-run test of tables.

**How it showed.** `TRUNCATE PARTITION` printed only "altered". The JSON was right.

**Cause.** The text had a word for an emptied table, and none for a partition.

**Fix.** A `clear_ids` line with those partitions follows.

**Cost.** None.

**Test.** `printer.TestTextSaysWhichPartitionsASchemaChangeEmpties`.
