# A rename in a database that is not followed stops a stream

**Found by** a whole run of the tests. One case of `TestACopyFromBeforeItsTopicLosesTheRowsThatGo` shares its store with others, and stopped when one of those renamed its own table.

**How it showed.** A subscription has `--table 'shop.*' --where '*.b: n > 0' --where '*.*: TRUE'`. `RENAME TABLE other.b TO other.d` stops its stream, though it sends neither table. Nothing is lost.

**Cause.** By reading, `*.*: TRUE` admits every table, followed or not, since an admitted table may later be exchanged or renamed in. `checkReveals` in `tidb/view` then takes the rename for one that lets withheld rows out.

**Fix.** A permission for `*.*`, by `--new-tables` or by `TRUE`, admits only followed tables. The stream now stops if `other.d` enters the rules, and not before.
The first idea was that an unfollowed table keeps its former rules through the rename. A stream writes nothing, so it could not remember them.

**Cost.** A staging table outside the rules must be admitted by a name or a narrower pattern. Its DDLs can still stop the stream, since its rows would later enter unasked.

**Test.** `tables.TestARenameInAnUnfollowedDatabaseStopsNoStream`. The model draws that permission too.
