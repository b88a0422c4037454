# Replays leak a withheld column in rare histories

**Found by** [the allow-list's model](../allow-list.md), in histories 700,001 to 800,000. Each of its 40 lanes stops at its first failure, so somewhat fewer were played. All seven also fail on `7d0d454a`.

| History | What comes before the leak |
|---|---|
| 715078 | A table that was removed is renamed in a swap, after its columns were renamed and dropped. Then a seek back |
| 753739 | A shadow table exchanges two columns' names, and commands come while the stream is stopped before it |
| 756653 | A withheld column is renamed, under both `TABLE: *` and `!s` |
| 759888 | A seek back over online schema changes, and later a release of the leftover table's list |
| 777355 | A withheld column exchanges names with another, its history is collected, and its table is dropped. Then a seek back |
| 789945 | Rows are copied out of an exchanged table, and a seek back comes before a rename to a shadow table's name |
| 795495 | Two flashbacks pass a rename and a swap, with a command between them |

**Cause.** None is traced. The 200,000 histories before these had seven others, and each took a fix of its own in `resolve.go` or `ddl.go`, so mending seeds one by one does not converge.
Most have one shape. A command sees tables as they are now, and `settlePast` must work out from the trail what its rules mean for every earlier version that a stream may still pass.

**What may end the kind.** Let a withholding stream never pass a version of a table that no command has seen: a change of rules would take effect from its own timestamp, and a seek to before that would stop at any DDL of a withheld table. That gives up some replays which work today, and would delete most of `settlePast`. It has not been modelled.

**Test.** `view.TestAReplayAfterDDLsAndCommandsLeaksNothing`, an expected failure for each history.
