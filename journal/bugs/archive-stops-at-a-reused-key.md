# A replica's archive stopped at a key that was deleted and used again

**Found by** a model that tried `--skip` as a user, before any release.

**How it showed.** The new row was refused, if the primary key was not clustered or ignored case.

**Cause.** The kept row has another key in the store, and so counted as a rival.

**Fix.** In an archive a rival gives way, and such a table's rows are written in commit order.

**Test.** `test/replicas.TestRules`, "in an archive the latest row of a key stays".
