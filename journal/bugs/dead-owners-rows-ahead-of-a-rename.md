# A row that went ahead of a rename stayed under the former name if its writer then died

**Found by** reasoning, while [the same bug without the death](rows-ahead-keep-former-name.md) was fixed.

**How it showed.** A rename leaves no schema diff, as a flashback's may not. A later row of that table went ahead of it to Redis or OpenSearch, under the former name. The writer died in the second before the rename reached it. The row then stayed there, under fresh watermarks.

**Cause.** Only the writer's memory had the latest row of each place. Its successor swept the former name below the rename.

**Tried.** A sweep with no upper version takes the repeated row if the table returns to the name. Storing each place's latest row at each flush leaves the time between flushes.

**Fix.** A writer stores a timestamp that is above its rows before it writes them, a second ahead. Its successor begins an epoch at a rename below that. Doing so at any rename from before its claim would have needed PD, and would have cost every rename in a backlog a rescan.

**Cost.** One more write of the state a second, while rows come.

**Test.** `tables.TestRedis/orphaned`.
