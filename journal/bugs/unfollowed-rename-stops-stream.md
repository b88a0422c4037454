# A rename in a database that is not followed stops a stream

**Found by** a whole run of the tests. One case of `TestACopyFromBeforeItsTopicLosesTheRowsThatGo` shares its store with others, and stopped when one of those renamed its own table.

**How it showed.** A subscription has `--table 'shop.*' --where '*.b: n > 0' --where '*.*: TRUE'`. `RENAME TABLE other.b TO other.d` stops its stream, though it sends neither table. Nothing is lost.

**Cause.** By reading, `*.*: TRUE` admits every table, followed or not, since an admitted table may later be exchanged or renamed in. `checkReveals` in `tidb/view` then takes the rename for one that lets withheld rows out.

**Tried.** No fix. An unfollowed table should keep its former rules through such a rename, so that the stream stops only if the table enters the rules. That needs the model's 100,000 histories again.
The case that found it now names its own database in those rules. Its steps and its comparison are the same.

**Test.** `tables.TestARenameInAnUnfollowedDatabaseStopsNoStream`.
