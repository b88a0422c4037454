# Rules apply forwards

It replaces [the rule for replays](replays.md), and the past of [the first allow-list](allow-list.md#the-past). The code is `past.go`, `former.go` and `verdict.go` in `internal/tidb/view`.

## The problem

Twice the allow-list worked out what today's rules would have meant for every earlier version of a table. Seven fixes were followed by seven new leaks. Independent tests then showed 18 more faults with one or two ordinary commands, half of them permitted data that was dropped in silence.

The model had passed 430,000 histories meanwhile. It looked only for leaks, had no `DELETE`, and forgot that a value had been secret as soon as a command printed its table.

## The model came first

`model_oracle_test.go` has the specification. A value that was secret at some time stays so *for that time*. A value is owed if a stream that kept up got it, if it is from before the create, or if it was sent both before a stop and after the answer. A status excuses a missing value only in a table that has been renamed, swapped, exchanged, restored or dropped, or has lost a column. It also demands that streams agree wherever they open.

The former code failed 311 of its first 1,000 histories: 179 leaks, and 132 tables or columns that were missing.

## The rule

What is sent of a table at some time is what the list of that time allowed, less what later commands have *newly* withheld of it.

- A command stores the result for the time since the position as **verdicts**: the table, its hidden columns and its conditions, by id. A verdict names no rule, so no later rule can widen it.
- What is new in a command's rules goes back along the DDLs, by the ids of columns. A dropped table or column is judged by the names that it had. A condition follows a renamed column, and takes the default of one that was added since.
- A widening makes a **turn**: the leg of schemas changes the table into itself at the command's time. The change of rules owes the scan, as it always has. After a seek, an import or a change of parts that debt is gone, and so the turn itself scans.
- A list keeps the lists that it replaced, as differences, back to the GC safepoint. A replay plays their commands again, oldest first, with the very code that a command runs. If they no longer fit, the seek is refused.
- **An answer counts from the stop.** No list answers for the time behind one.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where a widening begins | At the table's last DDL; at the command | **The command.** The first needs no turn, but a table that is cleaned by `DELETE` has no DDL |
| How a widening reaches the rows | Filter them by commit time; a turn | **A turn.** With a filter, a definition would have a column that its rows lack, and that reads as `NULL` |
| Who scans | Always the turn; the change of rules | **The change,** so that sinks reload as before, and `--changes-only` holds. An exact snapshot that is under way is from before the turn, so there the turn scans too |
| What goes back in time | All of today's rules; only what is new | **What is new.** With `!shop._*`, or a table that is rotated to an excluded name, all of today's rules would take every earlier change of the table from a replay |
| The time before the position | Each command walks from the safepoint; keep the former lists | **Keep them.** The first has half the code, but an urgent exclusion would wait for a day of DDLs, or fail for their memory |
| An answer to a stop | From the command, as any widening; from the stop | **From the stop,** for a table that the copy has. Otherwise one exchange with a staging table would cost readers of events all changes until somebody answers. The command prints "and its changes since the stop". A table that is known to have been withheld, and a column that was, still count from the command |
| `from-ticdc` | A required flag; keep `!` and say so | **Keep `!`,** with a note that names the choice. Until the operator makes one, new tables wait and are named |
| Stored rules that kept no list | Read them anew at once; migrate by a change | **A change,** which each puller tries once the last old one has gone. At once, a user's `_orders_old` would have left the copy, and old and new pullers would have differed |

A list that may need any of this begins with a byte that begins no DEFLATE stream. So the last release fails on it, where it would have ignored the new fields.

## Wrong guesses

| First draft | What showed it | Now |
|---|---|---|
| The catalog can see a widening by comparing the former rules with the new | A whole-program test. Behind a stop, the former rules say by name that the table is sent, so nothing was scanned | It also compares the two sides of the turn |
| A table that is renamed to an excluded name and then added is a plain widening | The restored test of reconnects: the copy lost the table and got it again | That is an answer to a stop |
| A rule is new if it hides a column that was not hidden | The model. An inherited rule, or a shadow table's original, already hid it today, but not earlier | Rules are compared by name too |
| A tool's leftover table says nothing of its original | The model renamed the leftover, and gave it a rule | Only a pattern's exclusion of a mere leftover is ignored |
| A tool's tables need no mention when a replay leaves them out | The model gave a user's table such a name | They are in the status |
| What waits under a tool's name holds for its next table | The model, once it no longer excused that: the next online schema change stopped | It holds for that id |

## Results

A history takes about 15 ms of a core, and the machine was shared, so **the million that were planned have not been played.** Each run was on the code of its time, and each failure was then mended. Most are kept as seeds.

| New histories | Failed | Of those, the oracle's own mistakes |
|---|---|---|
| 60,000 | 5 | 2 |
| 80,000 | 10 | 1 |
| 40,000 | 3 | 0 |
| 23,000 on the final code, and not mended | 2: 4,014,094 and [100,500,229](bugs/condition-moves-in-lost-history.md) | 1, the first |

So expect about one failure in 10,000 more. Most were a table or column that was missing after several DDLs behind a stop, often among tools' names. In three, an answer counted from the stop for values that had stood under a withheld name meanwhile.

The model caught each of eight faults that its author planted, within 1,000 histories. **It caught only three of eight that somebody else planted.** Other tests of the package caught three more, and the last two have got tests. It has no generated columns and only one condition, and seldom narrows across a flashback. That tester also found [seven faults](bugs/narrowing-misses-a-later-rename.md) in half an hour, five of them leaks, so the model's store lacks statements that matter: above all, one `ALTER` that drops a column and adds another.

The last release's own package made 3,114 lists of random histories, with 245,860 verdicts. For the times that those lists answer for, one differs: a tool's leftover table lacks a column that its original withholds. For earlier times that release guessed, and a replay now differs in about one list in 50. It sends nothing that the release's model took for secret, and has a status for all that it lacks but a column of two tools' tables. `view.TestAListOfTheLastReleaseSendsWhatItDid` has 20 of them.

## A stricter model

`go test ./internal/tidb/view -run RandomHistories -timeout 0 -histories 1000000 -first-history 210000000` plays a million, best with `GOGC=800`. A history takes 13 to 17 ms of a core, so that is about nine minutes on 32 cores. [It has since been run](#the-million). A failure comes with as few steps as will show it.

Seeds from 200,000,000 have generated columns, a second condition, an `ALTER` that drops a column and adds another, and more lag. Each leaves out about half of the kinds of step. From 300,000,000, tools use all their names for a leftover, gh-ost keeps columns' ids, and an answer may exclude a table too. Lower seeds play what they did, and the oracle is stricter for all:

- A new rule makes secret the past of whichever table and column now has its names, also through a tool's swap.
- No answer counts from the stop for rows that came from a withheld table, and a seek over lost history makes nothing public but SQL's copies.
- No ordinary DDL may stop a stream or have it scan. With no stop pending, a command must print just the tables of which it sends something else.

| New histories | Oracle and code | Failed |
|---|---|---|
| 15,000 rich | With the first of those rules | 6, of four causes |
| 15,000 rich, 15,000 plain and 10,000 with moving conditions | With the first two | 3 |
| 17,500 rich and others | With the third too | 6, of three causes, and one that was the oracle's mistake |

Each was traced and [mended](bugs/model-finds-five-more.md), but for one in which the oracle took a generated column that is listed by name for a leak. The rate has not fallen, since each stricter oracle found more. **Expect a million to show further faults.**

Faults were planted by machine: one operand of a condition in the package is forced to true or false, and the histories that reach it are played. Of 421, the model caught 136 within 60 histories, before the third rule. With that rule and 250 histories it caught 13 of 104 that had survived. Many survivors change nothing that is sent, or concern what the model lacks, such as keys and migrations. Some were real: skipping the comparison after lost history, and sending a dropped table that no command had seen. The oracle then got rules for those two, and the faults were not planted again.

An independent checker of clients' records assumes the former rule in four ways. It takes `!` before a pattern and a rule for all tables' columns or rows to withhold no table. So it expects new tables to come, takes a stop for a failure, and answers that with a seek, after which it still expects the table. Its seed 7512 lacked a table for just that reason: with `--renames=drop` and a condition, the table was renamed off the list and back, and then waited (`TestATableThatComesBackToTheListWaitsThroughASeek`). With `-` for `!`, `--new-tables '*.*'` and answers by `--add-table`, one run of that seed had no alarm about fairfeed.

## No name is excused

The oracle had several excuses that went by a table's name. They are gone:

| It took for right | It now demands |
|---|---|
| A copy into an admitted table's leftover | That is secret, unless the table was sent itself |
| A copy into a shadow table, from the start | That is secret until a tool's swap |
| A copy into a name that is admitted later | That is secret until a command prints its table |
| Any values of a tool's table under `!shop._*` | Those are secret, but for a shadow table's from its swap on |
| Any omission of a table with a tool's name, if it is in the status | The same as of any table, once `create` has said that it leaves it out |
| Any stop at a tool's name that gets another id | Only [two that a stream cannot tell](bugs/stricter-model-finds-tools-names.md) from a tool's copy |

It also checks previous values, a column that a rename takes from a list, the answer to a stop at a swap, what a flashback undeletes, the rules of a listed id, and keys that leave the rules before their debt is paid.
Seeds from 400,000,000, which are now the default, stay close to the tables that have just changed, and follow the remedies of refusals.

**What it has newly come to excuse,** each after a history in which it had demanded too much:

- After lost history, a table or column that has had a withheld name only in between, and has the ids that were listed. Nothing shows that. Likewise rows that a flashback has brought back there.
- A new rule for a table that a flashback has brought back, for the time in which it had another id and name.
- A copy that had gone before the first rule, once a command names it and prints "its last changes".
- A rule for a tool's successor, for the time after that swap was undone.
- A column that has no rule after the command, for the time behind the stop in which an inherited rule named it. And a stop at a name that the status shows to be inherited.
- A table that is swapped in where nothing is withheld, and that the answer names while it excludes its former name. A plain rename was excused already.

An independent review found two more that had crept in, and they are gone again: a copy into any table that a stream showed, and a flashback's rows after the lost history.

**The 32 histories of earlier generators** are in `testdata/histories.txt`, with two more that were expected failures, and `TestLoggedHistoriesLeakNothingAndMissNoTable` plays them under today's oracle. Sixteen, among them all of K88's and K95's, were recorded on the code in which they failed. The other sixteen came with their fixes in one commit, and were recorded there.

**Planted faults.** Two independent model-run testers each planted eight, without reading the oracle. At first the model caught four and three of them. With the checks above it catches all sixteen, but for five it takes a logged history, and four of those were written for the purpose. So a third set would probably show further gaps.


## The million

Seeds 300,000,000 to 300,999,999 were first played while the code was mended. About one in 20,000 failed, and each was traced: roughly half to [the product](bugs/stricter-model-finds-tools-names.md), and the rest to the oracle.
On the final code, 895,000 of them were played again, and 3 [failed](bugs/rare-histories-of-withholding.md).

**So a million do not yet pass.** And those seeds are no longer new: expect other seeds to fail about as often as these did at first. Of the closer ones from 400,000,000, only 10,000 have been played, on earlier code.

## What no rule can know

TiDB records where a *table's* rows come from: its id, and its partitions'. It records nothing of where a *value* comes from. `INSERT INTO orders SELECT … FROM cards` gives the same feed as an application that writes those bytes.

- **Values that SQL copies into a listed table or column** are therefore sent. What can be known is withheld: generated columns, renames, conversions, exchanges, and tables that are not listed, which is now every new table under any rule.
- **A copy that exists at `create`** has no history at all. One with every column of its original must be named. One of another shape is the same bytes as an innocent table, and shows only in the printed list.
- **A table that is swapped in under a tool's names** has been filled by such SQL. Whoever can do that can as well add a column to the listed table and fill it, so a stop at every swap would close nothing. A swap that shares no column with its original is no tool's, and now stops.
- **What a destination already has** is known, but an archive exists in order to keep it. The command says so, and also for files, snapshots and topics.

## Costs

- Every `!` rule and every rule for columns or rows now has all of a part's rows pass through one puller, and hides the keys in its positions.
- Readers of events get the rows of an admitted table, and not its changes from before the command.
- The package grew from about 2,600 lines to 3,700. The plan was to delete code, but verdicts, turns and former lists take more than the guesses did.
