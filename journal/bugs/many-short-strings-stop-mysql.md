# A table of many short strings stops a replica in MySQL or MariaDB

**Found by** a model's reading of the code against its servers' manuals.

**How it shows.** InnoDB keeps a row's short columns in half a page, and TiDB has no such limit. MariaDB refuses 50 `VARCHAR(50)` or 60 `CHAR(36)` with error 1118, and MySQL a row that fills them. Nothing is lost.

**What failed.** A fix made `TEXT` of as many columns as the limit demanded. An independent model-run test showed that this stopped tables which had worked: one with an index over `LOWER(c1)`, and at the upgrade one with a reader's own index. It also missed `CHAR`. Such tables are commoner than full rows, so the fix was undone.

**Fix.** Columns [are widened](../replica-rules.md#types-that-hold-less-than-tidbs) only once the server has refused the table or a row. They become `VARCHAR`s of 256 bytes, which InnoDB moves off the page as it does a `TEXT`, and which can still be indexed.

**Cost.** One failed attempt and one rewrite of the table. InnoDB still cannot hold a row of about 200 strings of 40 bytes, in any type, and such a row is refused.

**Test.** `test/replicas.TestRules`, "a table may have many short strings" and "many short strings may be added".
