# An adopted table changed or lost values in five more ways

**Found by** independent model-run tests of the replicas, each seen once.

**How it showed.** A `TIMESTAMP NOT NULL` turned NULL into the present time. A `varchar(n)` cut trailing spaces. A generated column kept its own expression. With four hash partitions for two, `TRUNCATE PARTITION` deleted a live row. A foreign key or a missing index stopped a later DDL.

**Cause.** Adoption compared none of these.

**Fix.** The columns and indexes are [altered to match](adopted-collation-loses-rows.md). Partitions, and expressions whose values are kept, are compared with a model that the server describes, and need a snapshot if they differ. A foreign key of a replica's table is dropped when MySQL refuses a DDL for it.

**Cost.** Missing indexes are built at the takeover.

**Test.** `test/replicas.TestRules`, all of "adoption".
