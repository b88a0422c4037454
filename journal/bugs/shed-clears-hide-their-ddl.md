# A DDL's clears that went ahead in markers of their own were not known as its

**Found by** a model's reading, during an independent test of the files' readers.

**How it showed.** In a test with a limit on markers' size, `rows.sql` still opened the files of ids that a DDL had emptied. After `EXCHANGE PARTITION` those have [another table's columns](exchanged-files-break-rows-sql.md).

**Cause.** Readers know a DDL's clears by their marker's `schema`, which only the last one had.

**Fix.** The earlier ones have it too, with no files. It costs a few bytes.

**Test.** `files.TestReadersKnowADDLsClearsThoughTheyGoAhead`.
