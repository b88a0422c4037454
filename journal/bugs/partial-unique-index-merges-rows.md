# A partial unique index was taken for a key

**Found by** a model-run comparison with other systems' manuals.

**How it showed.** Rows outside the `WHERE` of a unique index shared a record key, so a copy lost them. A replica stopped at the second as a duplicate.

**Cause.** The condition was not read.

**Fix.** Such an index is not `unique` in any definition that fairfeed gives out. We have no published definition with one, so two recalled names of its field are read. That must be checked against a real TiDB.

**Cost.** A replica has it as an ordinary index of all rows.

**Test.** `schema.TestAPartialIndexIsNotUniqueAndNoKey`.
