# Definitions are under no budget

**Found by** reading the code, as what is left of [many tables](many-tables-pass-memory-limit.md) and [a backlog of DDLs](ddl-backlog-passes-memory-limit.md). It is open.

**How it would show.** A puller passes `--memory-limit` if the store's definitions alone do not fit, and nothing refuses the subscription. That has not been run. These are from heap profiles of the two cases above:

| What | Live memory |
|---|---|
| A column of any table in the store, followed or not | About 300 bytes. So 100,000 tables of 50 columns would take 1.4 GiB |
| A table, for each part of a sink that follows it | At least 200 bytes |
| A DDL since the oldest position | About 10 bytes for each partition of its table |

**Cause.** No budget counts the puller's history, a stream's waiting schema changes, its decoders or its compiled rules. They only lessen the room in the heap, by which new calls are refused.

**Tried.** Sharing, which removed the copy for each stream and for each DDL. No bound was built.

**Left to try.**

- Keep the tables that nobody follows encoded, or only their names and ids.
- Refuse at `create` when tables times parts cannot fit.
- Give a stream's leg of schemas a guide that holds it up while many changes wait. That alone saves little in a puller, whose history has the same definitions.

**Test.** `pipeline.TestSchemaChangesThatWaitForAConsumerCountTowardsItsMemory` is expected to fail.
