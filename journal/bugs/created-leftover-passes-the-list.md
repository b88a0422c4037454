# A table that was created under a leftover's name was renamed past the list

**Found by** a review of [the model's](../rules-apply-forwards.md#no-name-is-excused) excuses. It was never released.

**How it showed.** With `--new-tables '*.*'`, `CREATE TABLE _users_del LIKE cards` was filled and renamed to `kept`. It was sent with no stop, where any other table that waits would have stopped the stream.

**Cause.** [A leftover was allowed by its name](tools-names-stop-ordinary-ddl.md), and the oracle had been given an excuse for that name.

**Fix.** Where new tables are admitted, a leftover is allowed only if the list has its id, partitions and columns under its original's name. So it may also have a timestamp or a second underscore, or get an admitted name where its original is only listed. Those stopped. A later command keeps that, unless it narrows.

**Cost.** The list has no id of a table that has come or been replaced since the last command. If *its* leftover is renamed to an admitted name, the stream stops and asks. A stream that opens after the swap gets the very same list and commit as for a table that was created under that name, so it can only send both or neither.

**Wrong guess.** Allowing it by its id alone, under any rules. An independent model-run test then stopped streams by exchanging a partition of the leftover, or renaming its withheld column. Now it only ceases to be allowed.

**Tried.** Sending leftovers as new tables would satisfy the oracle, and only send more. A stop at the `CREATE` would stop gh-ost, which creates a table of that name for its cut-over. A leftover's id is lower than its successor's, but so is a created table's after one `TRUNCATE`.

**Tests.** `view.TestOrdinaryDDLOfATableWithAToolsNameStopsNoStream`, `TestALeftoverStaysListedThroughACommandThatWithholdsNothingNew` and the model.
