# An archive's DDL messages failed in MySQL

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** The reader stopped at a `PARTITION BY` that had no room for the kept rows, and at a `CREATE TABLE` of a kept name.

**Cause** Only the statement that deletes was left out.

**Fix** The register has what readers were told. A kept partition ends their partitioning, a kept name is altered, and one that a rename needs is moved aside.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
