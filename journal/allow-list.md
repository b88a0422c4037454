# An allow-list that only commands write

It replaces [the lineage](lineage.md) and [the tables that were held back](held-tables.md). [The manual](../docs/tables.md#withholding) has what users see, and the opening comment of `internal/tidb/view` the three rules.

## The problem

The lineage tried to tell which table was a copy of which: by the share of their columns, by samples of their rows, and by the names that each had had. By their titles, about 40 of 64 fixed security bugs were about what it let out or held back, and each fix added a case. Four more were open. Two further leaks needed no cleverness at all: a copy of an excluded table in another database, and a new table of just the key and a withheld column. It also held back next year's table after `--remove-table` of last year's, under a fresh watermark.

No test of resemblance closes these, since an innocent table and a copy can be the same bytes. Nor could the lineage have an oracle: its specification was the guess.

## The decision

What a stream sends follows from a table's name and definition, and from a list that it does not write. One function, `inherit`, says what a DDL's table *should* withhold, given what its sources withheld. Streams and commands use it in two ways.

- A stream compares that with what the list says by name, and stops if the name would send more.
- A command keeps the inherited terms, and stores them under the new name.

So a stream needs only the list and one commit. All streams agree wherever they begin, and none writes to etcd at a DDL.

## The oracle

`view.TestRandomHistoriesLeakNothingAndMissNoTable` follows single values through a model store, and reads the rules by names alone. It drives the product's `Resolve`, `Extend`, `Check`, `Amend` and `Stream` with encoded rows. A history has 40 steps: creates, copies, renames, swaps, column DDLs, truncations, exchanges, `RECOVER`, flashbacks, online schema changes, changes of rules, seeks, restored consumers and collections. At each stop it does as the error says. It fails if:

- any snapshot, at any time that a stream reaches, would send a secret value;
- a copy lacks a value that a snapshot would send;
- a table that the rules match is neither sent nor in the status;
- a rename drops a table from the copy, or a seek sends more;
- an online schema change that adds a column stops a stream, or twelve remedies in a row are refused.

It is stricter than the two allowed leaks: the copy that an online schema change makes of its own table stays secret, and so does everything after a seek over lost history, until a command prints that table. It does not model `Compare`, `Skipped` or the catalog. `test/tables` covers those.

CI plays 1,000 histories. `go test ./internal/tidb/view -run RandomHist -histories 100000` takes about six minutes on four cores, and passes: 3.1 million commits, 780,000 commands, 82,000 stops, 35,000 seeks after lost history and 40,000 online schema changes that had to pass. Other seeds may well find more. Eight faults of the product first showed beyond history 15,000, so run it after any change of the package.

Seeds 200,001 to 206,000 did find [one more](bugs/flashback-returns-a-released-column.md), and 300,001 to 500,000 [seven](bugs/flashbacks-and-replays-send-withheld-data.md). All of those now pass. The next 100,000 had seven more, which led to [another rule for replays](replays.md).

In a subscription that does not withhold, it takes values that enter from outside the rules for public.

### What it refuted

| First draft | Counterexample | Now |
|---|---|---|
| A swap needs only the tool's names | The original had got withheld rows by an exchange while the stream was stopped. Its shadow table came out clean | The original must be allowed at the swap |
| Only the last name of a table counts backward | A table was renamed to an excluded name, and then swapped out. A replay sent it under its first name | Any later excluded name withholds the earlier versions |
| A drop ends a table | `RECOVER`, a rename and a new exclusion | A recovered table continues the dropped one |
| A table that is named after a stop has just its name's rules | An online schema change of a renamed table lost the inherited list | Whatever replaces a table inherits its terms too |
| Where every table is permitted, a shadow table is an ordinary one | A column that only the list withheld came out through the shadow table | A tool's table has its original's terms |
| Before its first time, the list can go by names | An excluded table was renamed to `x` and dropped. Another `x` was named, and a replay sent the first | [The former rules](replays.md) |
| Listing a column by name releases it | Another rule still hid it, so nothing was printed, and it came when that rule went | It is released only if it comes now |
| After lost history, the confirmed list answers for the replay | It sent an earlier table of a confirmed name | A name means the table that has it now |
| Only tables that are sent need printing | `--new-tables` admitted an unfollowed table, and a wider rule opened a dropped table's last changes | Both are printed |
| A dropped column needs no alias | One command passed its rename and its drop, and a flashback brought it back | The alias stays |

About ten other failures were the oracle's own. For example, it had made a value secret in retrospect when a DDL moved it, or had counted a rule of another kind as still in force.

It missed two faults that a tester found by hand. With two tables renamed out, each refusal named only the other one, and the model had kept its earlier answers. And a user's own `_legacy_old` passed for a tool's table, so nothing said that it was missing.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A sent table is renamed | Follow it by id; follow it by a write of the stream; stop | **Stop.** An id lasts only until the next `TRUNCATE`, so the stop would come later and surprise more. Following out of the rules would send a table that somebody may have moved in order to hide it. `--renames=drop` keeps the old way |
| The exception for swaps | Any younger table in one `RENAME`; only the tools' names | **The names.** A table that is created as `_t_new` or `_t_gho` has the rules of `t` from then on, and is not sent. So renaming a withheld table to that name, or a withheld column within it, stops the stream like any other DDL. With any younger table, `CREATE next LIKE t; ALTER next RENAME ssn TO name` passes unseen. The cost: `--new-table-name`, `drop_swap`, a two-step cut-over and a name of over 59 characters stop once |
| New columns while a withheld one is missing | Hold them back; check each DDL | **Check.** A rename or a swap is seen as it happens. Holding would leave out every later column after an honest `DROP COLUMN` |
| Existing copies at `create` | Only print the list; refuse by resemblance; refuse by containment | **Print, and refuse a table that has every column of a withheld one** and at most as many more. It only asks, reads no row, and keeps the cases that the old tests caught at `create`. A copy of another shape shows only in the printed list |
| An exchange with a table that is not followed | Pass if it is empty; stop | **Stop.** Emptiness would need a read of the store at each DDL. `--new-tables` declares a staging table clean, and the stream then stops if withheld rows enter it |
| Lost history | Compare ids; ask; both | **Both.** A partition that is exchanged out and back has its old id, so the seek asks. Scripts answer yes, so a table with any id that the list lacks waits as well. The cost: a table that was truncated or got a partition since the last command must be named again |
| `--remove-table` | A field beside the rules; a sign in the rule | **The sign `-`.** Order matters among rules, and no released rule can begin so |
| Where the check runs | The pipeline; the leg of schemas | **The leg.** It sees the tables outside the rules, and the Go client's streams have one too |
| When the catalog takes format 4 | At the first new puller's start; when the last old one has gone | **When it has gone.** The raise stops every old puller, which would leave one process with the whole load. Until then, only what needs a list waits |

### The past

A replay reads times before the command. The command therefore walks the DDLs forward under the former list, and then backward from the new one, and stores each version for which the name would say something else. A verdict changes only at a DDL, where the stream has a schema change to hang it on.

Before the list's first time nothing says what a name meant. The first version kept one timestamp, since which names meant what streams had checked. That leaked, and so did [the former rules](replays.md). [Rules now apply forwards](rules-apply-forwards.md).

## Migration

A lineage is read as its release read it, at the furthest time that its streams had reached, and the verdicts become a list. Tables that it sent are listed, those that it held back wait, and its other names become inherited terms. A stream that had stopped is migrated as of its position, and so stops again. If the history is gone, the seek lists only the tables that the lineage shows to be unchanged.

The release's own package made 8,000 lineages of random histories, with changes of rules. Of 55,909 verdicts on a table, 26,007 withheld it. The migrated lists gave the same, except that tables with a tool's name were no longer sent, or in 4 verdicts lacked a column that their original withholds. None sent more. `view.TestAMigratedLineageSendsWhatItsReleaseDid` has 60 of them.

One rolling upgrade from the released binaries ran under load, with two pullers, a file sink, a consumer and an old export. Nothing withheld was sent, and `verify` found equal rows. Narrowed streams paused until the last puller was upgraded.

## Costs

On a busy machine, a command over 100,000 tables takes 1.5 to 3.7 s and stores 370 to 530 KB. It [looks only at the tables in its reach](a-million-tables.md), so a million cost 18 s only if the rules match them all.

The package went from 2,856 lines to about 2,270, where the plan was to lose 1,400. The reader of lineages has 184 of them. Most of what the plan left out is the past: replays, seeks and lost history.
