# Valid tables and rows stopped a replica at its server's limits and defaults

**Found by** a model's reading of the code against its servers' manuals.

**How it showed.** A value of over 2,704 bytes under any index stopped a sink to PostgreSQL. MySQL refused long indexes under `innodb_default_row_format=COMPACT`, and rows of many short strings. A low `max_join_size` and MariaDB's `alter_algorithm=INSTANT` stopped it too.

**Cause.** Indexes and types were copied as they were, and those defaults were left in force.

**Fix.** An index that could pass the limit is cut short, which also covers a full-text one, and MySQL gets at most 64. A long `VARCHAR` in PostgreSQL gets SP-GiST, since the planner would not use a prefix. The sink overrides the three defaults, and names the remedy for `binlog_format=STATEMENT`, which it may not set.
A primary key that is too long, and more columns than the server takes, are still refused.

**Cost.** Such indexes are built again once and are no longer unique. SP-GiST does not serve `ORDER BY`.

**Test.** `test/replicas.TestRules`, the groups "limits" and "defaults".
