# A row that went ahead of a rename stays under the former name if its writer then dies

**Found by** reasoning, while [the same bug without the death](rows-ahead-keep-former-name.md) was fixed.

**How it shows.** A rename leaves no schema diff, as a flashback's may not. A later row of that table goes ahead of it to Redis or OpenSearch, under the former name. The writer dies in the second before the rename reaches it. The row then stays there, under fresh watermarks.

**Cause.** Only the writer's memory has the latest row of each place. Its successor sweeps the former name below the rename.

**Tried.** A sweep with no upper version takes the repeated row if the table returns to the name. Storing each place's latest row at each flush leaves the time between flushes.

**Left to try.** A new owner could begin an epoch at any rename from before its claim. That is always right, and costs each rename in a backlog its watermark until the sink has caught up.

**Test.** `tables.TestRedis/orphaned` is expected to fail.
