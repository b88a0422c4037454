# Replays leak a withheld column in rare histories

**Found by** [the allow-list's model](../allow-list.md), in histories 700,001 to 800,000. All seven also fail on `7d0d454a`.

| History | What got out | Cause |
|---|---|---|
| 753739 | A shadow table's renamed column | The list had forgotten that time, and the replay went by names |
| 756653 | The renamed column of a table that was later replaced | The same |
| 777355 | The renamed column of a table that was dropped, to a restored consumer | The same |
| 789945 | An earlier table of a name that a rule spelt later | The same |
| 759888 | A dropped column, to a stream that lagged | A wider rule held for the past too, and printed nothing, since no present column was new |
| 795495 | A copy of a withheld table | A flashback passed for a tool's swap |
| 715078 | A column that was renamed while its table was outside the rules | `--new-tables` printed the table, but not its columns |

**Fix.** For the first five, [a replay sends only what was sent at the time, or is still in a table that is sent](../replays.md). A flashback is no tool's swap. The line for a table outside the rules names its columns.

**Test.** `view.TestWhatAStreamSendsOfThePast`. The model has [since changed](../rules-apply-forwards.md), so these seeds now play other histories.
