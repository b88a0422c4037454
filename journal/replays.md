# What a replay may send

It replaced the first version's [rule for the past](allow-list.md#the-past). It was never released: [rules now apply forwards](rules-apply-forwards.md).

## The problem

The model found about one leak in 15,000 new histories. Fourteen had been mended one by one, and the next 100,000 had [seven more](bugs/replays-leak-in-rare-histories.md).

Five had one cause. For a version of a table that had ended, the default was to *send by name*, and each fix added a reason not to. But each command forgot the list before its position, and an entry said only which rules applied, so a wider rule opened the past too.

## The rule

The default is now to leave out. A past version's column is sent only if the present rules allow it, its successors are not withheld, and one of two things vouches for it:

1. **The rules of its own time sent it.** A list keeps the rules and lists that it replaced, up to 32 or 256 KB.
2. **It is still in a table that is sent,** by an unbroken chain of DDLs. The command has printed that table.

The verdict is stored as a list of hidden columns, which no later rule can reinterpret. What a replay lacks makes the subscription `incomplete` until the stream has passed it. Forgetting former rules can thus only send less.

They are forgotten when history is lost, and when a withholding subscription gets a new exclusion or rule, since a copy that was harmless may no longer be. Before `create`, a subscription that gets every new table gets every old one. One that withholds gets none that has gone.

## Options

| Option | Why not, or its cost |
|---|---|
| Stop a replay at any DDL that no command has seen | A `TRUNCATE` or an online schema change would stop every seek back, with no remedy but to skip the replay |
| Have each command walk from the GC safepoint | It needs no former rules. But each change would load the definitions of up to a day ago, which takes 18 s in a store of a million tables |
| Keep one timestamp, before which nothing vouches | The least code. After any `--add-table`, a seek back would lack every table that was truncated, replaced or dropped |
| **Keep the former rules** | About 90 lines. They are parsed only for a replay that reaches them |

The plan was for the rule to delete code. It replaced 50 lines, and has about 200.

## What the first draft got wrong

- It hid a newly chosen column before a `TRUNCATE`, which a test of lagging streams forbids. A truncation keeps a table's columns, so the print covers them. An exchange does not, since its rows live on elsewhere.
- Extending a list for a restored consumer skipped the versions that were already settled, and so lost their exclusions on the way back: 4 leaks in 16,000 histories. It now settles all, and stores only the earlier ones.
- It let the present list vouch for a table that was created within the replay under a permitted name. Once the former rules were forgotten, a name that had been admitted later thus sent an earlier table that had waited. A check of the whole program [found that](bugs/replay-sends-a-table-that-waited.md), and `bc63ffc3` removed the case. **The model had passed 430,000 histories with it.**

## The oracle

It is stricter in three ways. A printed table no longer excuses the values of earlier tables of its name. "In its last changes" excuses only rows, and no column. A table that was sent at some time, and that a replay under the same rules lacks, must be in the status. That last check found five silent cases in about 50,000 histories, each a table that later took an excluded name.

One excuse has changed. A column that is renamed in a table outside the rules passes no stream's check, so nothing can know its former name (history 715078). `--new-tables` now prints such a table's columns, and the oracle takes just the values in those for public. Before, it excused all of the table's values but those withheld under the table's own name.

A replay may still leave out, with no status, a column or rows that the rules withhold under a later name. That is the rules following their table.

## Results

| Histories 1 to 20,000 | Before | After |
|---|---|---|
| Stops | 16,811 | 16,811 |
| Values sent | 7,362,159 | 7,388,147 |

Each run of new histories was begun again after any change of the package.

| Histories | Found |
|---|---|
| About 50,000 from 1,000,001 | The five silent replays above |
| About 120,000 from 1,000,001 | [One leak](bugs/shadow-table-takes-an-earlier-entry.md), of the present and not of a replay |
| About 120,000 from 2,000,001 | A needless stop, of the same cause |
| About 50,000 from 4,000,001 | A table that waited for nothing, which the fix for [conditions](bugs/condition-moves-to-another-column.md) had just brought |
| **330,000 after those fixes:** 5,000,001 to 5,160,000, and 5,500,001 to 5,670,000 | **Nothing.** They had 10.1 million commits, 2.6 million commands, 276,000 stops and 132,000 online schema changes that had to pass. Of 11.4 million tables that were read again, 755 were left out, each with a status |
| 15,000 from 100,020,000, in which conditions move | No leak. Three histories met an error that named no remedy: see below |
| 120,000 from 100,100,001, in which conditions move | [One leak](bugs/condition-moves-to-another-column.md), through an exchange, which is mended. Twice [a leftover table waits after a seek](bugs/leftover-table-waits-after-a-seek.md), which is open |
| 100,000 on `ec4c6710`, from 7,000,001. No condition moves in them | **Nothing.** They had 3.1 million commits, 780,000 commands, 83,000 stops, each with a remedy, and 40,000 online schema changes that had to pass. Of 3.4 million tables that were read again, 246 were left out, each with a status |
| **100,000 on the final code** (`bc63ffc3`), from 7,100,001. No condition moves in them | **Nothing.** They had 3.1 million commits and 84,000 stops. Of 3.4 million tables that were read again, 323 were left out, each with a status |

A history takes about 13 ms of a core.

The rule is safe by construction only for the past. What a DDL hands on to a present table is still `inherit`'s list of cases, and both leaks that the model has found since were there.

## A table with no column left

A flashback that swaps two names cannot be told from one that brings back a withheld column, so both columns are left out. In histories 100,020,044, 100,020,711 and 100,028,717 the table then had none, and "`--columns` leaves it none" was all that the error said.

It now names two remedies: to list the columns by name, or to remove the table. Each works in all three. The model takes that error of a stream for a stop, which it must mend, and now fails at any stop that names no remedy. It had only counted those. The 15,000 histories pass.

## The compressor

`TestWorkOnAFewTablesTakesNoMemoryForTheOthers` failed in 1 run of 12, by about 800 KB. The first guess was that the rule made a create's work grow with the store. It was a `sync.Pool`, which loses its compressor at a collection or a change of core. With one spare compressor in its place, 60 runs of 60 pass.

## Lines

`internal/tidb/view` did not shrink. The rest of `internal/tidb`, `deliver/{tables,imports}` and `control/catalog/{subscription,command}` were searched for more to delete: `deadcode` finds one function, which tests use, and `duplicates` finds nothing.
