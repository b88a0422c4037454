# Definitions were under no budget

**Found by** reading the code, as what was left of [many tables](many-tables-pass-memory-limit.md) and [a backlog of DDLs](ddl-backlog-passes-memory-limit.md).

**How it would show.** A puller or gateway passed `--memory-limit` if the definitions alone did not fit, and nothing refused the subscription. These are from heap profiles of the two cases above:

| What | Live memory |
|---|---|
| A column of any table in the store, followed or not | About 300 bytes |
| A table, for each part of a sink that follows it | At least 200 bytes |
| A DDL since the oldest position | About 10 bytes for each partition of its table |

**Cause.** Nothing counted the puller's history, a stream's waiting schema changes, its tables or its compiled rules.

**Fix.** `schema.Weigh` estimates a definition, less what it shares with its neighbour in time. What the store can send again gives way, and only the rest is refused.

| What | Bound | Past it |
|---|---|---|
| Schema changes that wait for a consumer | Half of the stream's free memory, from 256 KiB to 32 MiB | The stream gives up its leg of schemas until they have been passed on |
| Definitions that wait for a resolved timestamp in a puller | A sixteenth of the limit | The later half is dropped, and read again |
| A puller's definitions and their history | Half of the limit | It forgets the past. If the tables alone do not fit, or the DDLs since a position, `create` or that stream gets `RESOURCE_EXHAUSTED`, and the status says so. It tries again after a minute |
| The tables and rules of a process's streams | Three quarters of its heap, or of `GOMEMLIMIT` in a Go consumer | `RESOURCE_EXHAUSTED`, at `create` if the pullers could never merge its parts |

**Rejected.**

- Counting in `schema.Share`, with a cleanup for each table. The count would lag by a collection, and miss columns that outlive their first table.
- Keeping the tables that nobody follows encoded. A column would shrink tenfold, but versions could no longer share their partitions.
- A window that slides over the history for a stream that is behind. A leg needs both ends of its selection in one history, so it could have loaded the tables again for ever, in silence. It was [built later](changed-rules-never-catch-up.md), with selections that go in steps.

**Cost.** A long backlog of DDLs opens some legs again each time that it fills. A puller whose definitions took over half of its limit, and that got by, now needs a higher one.
The bounds overlap the buffers' shares, as that of the subscriptions does. Still uncounted are a stream's decoders, at about 130 bytes for each column that has had a row, and one commit's JSON, which after a restore has every table.

A puller of 128 MiB was run while 207,000 columns were created. Its status and `create` named the limit, and `create` worked again once they were dropped. But it peaked at 151 MiB, which was not traced.

**Test.** `pipeline.TestSchemaChangesThatWaitForAConsumerCountTowardsItsMemory`, `pipeline.TestStreamsAreRefusedOnlyIfTheirOneCopyOfTheDefinitionsDoesNotFit`, `deliver/tables/room_test.go`, and `test.TestACreateWhoseStreamsCannotFitIsRefused`.
