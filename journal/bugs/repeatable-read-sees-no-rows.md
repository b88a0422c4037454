# The manual's check said "whole" over no rows under REPEATABLE READ

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** While `ALTER TABLE` added a generated column, the manual's query returned no total, and true for whole. The table itself was right.

**Cause** A rewritten table looks empty to an earlier snapshot, which still sees the progress. The manual's transaction took its snapshot and then waited for the table's lock.

**First fix.** The manual's statement also compared the table's file with the one that its snapshot knew, and its transaction took the lock first. A reader in `REPEATABLE READ` or `SERIALIZABLE` who did neither still got the wrong answer.

The sink never rewrites or truncates the table, and takes no part in that read. To help such a reader it must either prevent the user's rewrite, or have code run when the progress is read:

| Way | Outcome |
|---|---|
| Give the progress table a column of the table's row type | Tried on PostgreSQL 15. It does prevent the rewrite, but so refuses every new generated column and every one with a default, which the manual allows, and `DROP TABLE`. `TRUNCATE` still passes |
| Have the guard truncate the progress | Covers only `TRUNCATE`, and deadlocks with the manual's statement, which locks the two tables in the other order |
| An event trigger | Needs a superuser |
| A row policy that compares the files | Binds no superuser, and makes `pg_dump` fail for the others |
| A view that compares them, in the progress table's place | Breaks the manual's `pg_dump -t` and `DROP TABLE`, and the readers' grants |
| Extended statistics on the table, whose expression calls a function that compares the files. It is falsely declared `IMMUTABLE`, so the planner runs it | Tried on PostgreSQL 14, 15 and 18. The reader's query then fails with a serialization error. But `COPY` is not planned, and still returns no rows. A table that the sink's user does not own cannot have it. Readers that were right fail after `VACUUM FULL`, `DROP TABLE` fails once a table was made `LIKE` it, and reads by key were 7 to 36% slower, in one short run each |

**Fix.** The view, since it alone is right for every reader. It also locks the table, for one who reads the rows in a later statement. The migration copies the readers' grants.
The price is two changed steps in the manual, and that an earlier release cannot write to a table once it is migrated.

**Test** `TestAReaderInRepeatableReadWhoTakesNoLockIsRightAfterARewrite` and `TestAnUpgradeKeepsEveryonesRights`. `TestTheManualsReadersAreRightWhileTheTableIsRewritten` runs the manual's own SQL.
