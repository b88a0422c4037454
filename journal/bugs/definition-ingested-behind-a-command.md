# A definition that a restore ingests behind a command can send a withheld table

**Open.**

**Found by** reading the fix of [a restart during a restore](restart-in-restore-passes-a-stop.md), and then shown by its test.

**How it shows.** BR restores `cards`, which is excluded. A subscription with `--new-tables` is created, changed or sought meanwhile. BR's log then ingests a rename of `cards` to `notes`, dated before that command, and the pullers restart. The rows are sent as `notes`.

**Cause.** A command settles the DDLs that it can see, and nothing before it is checked again. A puller that loads later takes the ingested definition for an old one.

**Left to try.** Have a command that runs during a restore count as settled only up to that restore's start. Or refuse a command that withholds while a log is being restored.

**Test.** `TestADefinitionThatIsIngestedBehindACommandSendsNoWithheldTable`, which is expected to fail.
