# A pattern that matched a copy by chance let it out

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it showed.** Beside `shop.users: !ssn` and `shop.users_*: !ip`, a new `users_new` came with `ssn`.

**Cause.** Any rule that its original lacked was taken to be written for it.

**Fix.** A pattern sets a table apart only if it withholds the same columns. It stands in for a condition only with one that a like table already has, as among shards. `create` and `change` use the same test.

**Cost.** The first shard that matches a pattern is held back, and so are new shards whose pattern leaves out other columns than a like table's. Such rules are refused for existing tables, until `--where 'DB.PATTERN: TRUE'` speaks for them.

**Test.** `view.TestWhatEndsAHold` (`chance pattern`, `chance where`, `shards`).
