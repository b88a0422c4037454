# Seven rare histories of flashbacks, replays and shadow tables sent withheld data

**Found by** [the allow-list's model](../allow-list.md), among histories 300,001 to 500,000.

**How it shows.** A stream sends a column or a table that the rules had withheld, and no command had printed it.

| History | Cause | Fix |
|---|---|---|
| 301,155 | A table that was renamed to a shadow table's name had its rules only by that name, and lost them once a command named it | It gets an entry |
| 309,156 and 323,968 | A flashback gave a table an earlier id and its columns' former names. Where every new table is sent, it passed for a new one | It inherits from each table that the flashback removed |
| 364,814 | Rules that only began to withhold let a replay send an earlier table | Only the new rules need to withhold for the walk back |
| 376,257 | A replay reached the shadow table of a table that was gone, whose aliases had been forgotten | An entry with aliases stays |
| 380,297 | A replay began just before a flashback, whose columns were paired as an `ALTER`'s are | They are paired in both ways |
| 447,048 | A dropped table's aliases were not stored while no rule matched it, and a later rule replayed it | A past version with aliases is always stored |

**Test.** `view.TestHistoriesThatOnceLeaked`.
