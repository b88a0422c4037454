# A definition that a restore ingested behind a command could send a withheld table

**Found by** reading the fix of [a restart during a restore](restart-in-restore-passes-a-stop.md), and then shown by its test.

**How it showed.** BR restored `cards`, which is excluded. A subscription with `--new-tables` was created, changed or sought meanwhile. BR's log then ingested a rename of `cards` to `notes`, dated before that command, and the pullers restarted. The rows were sent as `notes`.

**Cause.** A command settles the DDLs that it can see, and nothing before it was checked again. A puller that loads later takes the ingested definition for an old one.

**Fix.** A list has the time at which it recorded the tables. If a restore was running then, the store's tables as of that time are compared with the record: when a stream opens, at the restore's end, and by the next command. If they differ, the history counts as lost. Streams stop, a change is refused, and a seek asks an administrator to confirm the tables.

**Options that lost.** Refusing commands during a restore would put off an urgent exclusion for hours, since nothing shows whether BR will restore a log. Settling only up to the restore's start would have every list answer for times before its command.

**Cost.** A stream that withholds and opens during a restore first reads the definitions as of its start.

**Test.** `tables.TestADefinitionThatIsIngestedBehindACommandSendsNoWithheldTable`.
