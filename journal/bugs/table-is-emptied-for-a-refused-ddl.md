# A table was emptied for a definition that the server then refused

**Found by** a model's reading of the replicas' steps.

**How it showed.** With a view or a column in the way of a conversion, the sink stopped with the table empty.

**Cause.** The `TRUNCATE` was a step of its own.

**Fix.** In PostgreSQL both are one transaction. In MySQL the `ALTER` is first tried on an empty copy.

**Cost.** Three more DDLs in MySQL for each conversion. The copy has no foreign keys, so those are found only afterwards.

**Test.** `test/replicas.TestRules`, "a table is not emptied for a definition that is refused".
