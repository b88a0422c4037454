# The manual's check said "whole" over no rows under REPEATABLE READ

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed** While `ALTER TABLE` added a generated column, the manual's query returned no total, and true for whole. The table itself was right.

**Cause** A rewritten table looks empty to an earlier snapshot, which still sees the progress. The manual's transaction took its snapshot and then waited for the table's lock.

**Open.** The manual's transaction now takes the lock first, and gets the right total. A reader in `REPEATABLE READ` or `SERIALIZABLE` who leaves out that `LOCK` still gets the wrong answer. The sink takes no part in that read, and four ways to protect a reader who omits the lock were rejected. An event trigger needs a superuser. A row policy that compares the table's file with the snapshot's does not bind owners. A view that does so would replace the progress table, which running pullers write. Having the guard truncate the progress covers only `TRUNCATE`, and can deadlock with a reader.

**Test** `TestTheManualsReadersAreRightWhileTheTableIsRewritten` runs the manual's own SQL. `TestAReaderInRepeatableReadWhoTakesNoLockIsRightAfterARewrite` is expected to fail.
