# After a restore, a replica's sink moved a user's own table away

**Found by** an independent model-run test of the replicas' fixes. No release had it.

**How it showed.** A user prepared an empty table with a view and a grant, took a backup, and added the table to the rules. After a full restore the sink moved it to `fairfeed.leftover_…` and made another. The view stayed empty under a fresh watermark, and the grant was gone. A table with the user's own rows was moved too, where the sink should have stopped.

**Cause.** [The fix for a seek after a restore](restore-and-seek-leave-younger-table.md) took any table that nobody owned for a younger one of the sink's, if a snapshot was to fill it. An added table always has a snapshot. A repeated `CREATE TABLE` made the same mistake with a table that the user had prepared for it.

**Fix.** A table is moved only where the sink repeats the DDL that gave it that name, and that DDL could not have taken the table: it is a rename, or the table has rows and the URI lacks `adopt=true`. Any other is treated as if there had been no restore.

**What it costs.** A younger table that is not moved stops the sink if it has rows after a seek, or if later DDLs have altered it. The error says to drop it.

**What is left.** By reading, a table is still moved if the backup has the user's rows in it, the user then emptied or dropped it, and a DDL gave the sink its name. So is one that the user prepared after the backup and the sink has filled, as the manual says of younger tables. Their rows stay in the leftover. An empty younger table that is taken keeps any columns of its own, even if a repeated rename then gives it another name.

**Test.** `TestRules`, the group "restores": "a table that the user has prepared is taken for a snapshot", "and again when its creation is repeated", and "if a seek goes past their creation, they stop the sink until they are dropped".
