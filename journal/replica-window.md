# A replica commits one window of net changes

## The problem

A replica worked in chunks of 1 MiB. Among 200 tables a chunk had a dozen rows of each, and each table cost several round trips. With 1,000 changes a second over 500 tables, a server 3 ms away was a minute behind after 90 s.
A table with a second unique index stayed on one connection. Every DDL cost a commit of all tables, and no commit was ever made smaller when the server refused its size.

## What was built

| Choice | Alternatives, and why not |
|---|---|
| **A window is piles by table, read by key.** A pile that is too large is cut at sampled keys, and each range sorted in turn | A merge of sorted runs would have been another way to spill. Piles by hash lose the keys' order, and bring every table back in each |
| **The replica sees all of a key's changes, and nets them itself** | The first previous value and the last value are not enough. A server that is ahead, as after an adoption, may have a key that the row had only within the window |
| **Two passes over a table: deletes, then rows** | One pass needs a second spill for the rows that take unique values |
| **Many tables to a request, under one savepoint.** After a refusal they go one by one | Errors of a pipeline name no statement in MySQL. 60 tables, each with a delete of a sample, an update and an insert, now take 8 or 9 requests with their commit |
| **The lead looks at all samples first, and a change is matched to one by its key** | Each delete used to be tried under a savepoint, to see whether it hit one. That took up to ten round trips |
| **Changes still come in commit order** | Without it a window cannot be cut between transactions. In one profile it was a tenth of the sink's CPU |
| **A commit that is too large is halved by `Pace`,** and cut within a checkpoint if need be | The cut has no position. So it stores the former one, and how far the next owner may skip. A plain replay would show half transactions |
| **The next window fills during a commit,** from 4 MiB on | Always overlapping would have `Flush` promise less to every caller, for nothing at a low rate |

## DDLs

"A DDL ends only its own table's window" cannot be kept to the letter. MySQL commits with each DDL, so the table's rows would be seen without the others of their transactions.

| Option | Outcome |
|---|---|
| Run a DDL late, when its table's next row comes | Safe, but under uneven writes that row is in the next batch |
| **Run a DDL that only adds ahead of its window. Chosen** | Older rows decode under the new definition, and a table's DDLs become one `ALTER`. The progress says so, and the next owner ends no window before it, or it would undo the DDL |
| The same for every DDL | Undoing a dropped column after a crash loses its values |

At first such a DDL joined whatever was pending. A column that was dropped and added again then passed for a converted one, and an adoption was judged by a later definition. `TestReplicas` found both.

**Waiting for a lock.** MySQL's `lock_wait_timeout` also covers the lock at the end of a rebuild, so a short one throws an hour's work away for one report. A second connection therefore ends the statement only if it still waits after the try's time. Taking the lock with `LOCK TABLES` first would let a long reader in between the two.

**A lost connection.** MySQL goes on by itself, so the next owner only has to wait. PostgreSQL needs the DDL, its record and `COMMIT` in one request, and pgx must be kept from dialling to cancel it.

## Wrong guesses

- Dividing the window was thought to end the lack of locks with 8,000 tables. The restarted snapshot then marked every table in one transaction. Marks and sweeps now take a hundred tables each.
- A divided commit first stored how far it had come only in the lead's row. If another part committed and the lead did not, the next owner showed an earlier watermark beside those rows. Reading the code found it, and a test then showed it.
- MariaDB's deletes as separate statements of one request had an answer each, 3,700 where a block has 220.
- Sorting a snapshot's rows was not needed, and they go as they come.

## Measured

Backlogs of changes to 600,000 rows, with Zipf 0.9 unless said, timed from `resume`. Every update changes an indexed column. The store, the puller, the sink and the server share six cores, and each commit is synced.
Each build had a cluster of its own, three times in turn. `verify` found every row right after each run of the new one. The old one's runs over 200 tables were cut off before theirs.

| Thousands of changes a second | `ef3b092d` | The window |
|---|---|---|
| MySQL, 200 tables, one part | 10.2, 9.5, 9.6 | 48, 50, 47 |
| The same, four parts | 31, 30, 29 | 107, 106, 114 |
| MySQL, one table with a unique index, uniform, four parts | 18.9, 18.6, 18.1 | 59, 56, 52 |
| PostgreSQL, 200 tables, one part | 7.1, 7.3, 6.8 | 65, 69, 68 |
| The same, four parts | 48, 51, 51 | 128, 121, 133 |
| Seconds for 80,000 changes among 300 DDLs, MySQL | 20.9, 19.2, 19.8 | 5.2, 5.3, 5.7 |

A snapshot of the table with a unique index went from 45 to 82. Those of 200 tables gained nothing: 29 and 28 in MySQL, 59 and 60 in PostgreSQL.

The next figures are from another host, which was slower, with five such groups side by side. The bare writers and MySQL's own replica have one table.

| | One connection | Four |
|---|---|---|
| MySQL, 200 tables | 34, 36, 44 | 76, 102, 91 |
| The same, with no window filling during a commit | 34, 41, 44 | 72, 92, 89 |
| The same, with that, under `--memory-limit 256MiB` | 32, 32, 39 | 67, 90, 80 |
| MySQL, one table | 36, 40, 37 | 68, 87, 87 |
| A bare writer, sorted commits of 50,000 | 42, 41, 37 | 112, 105, 128 |
| MySQL's own replica, transactions of four rows | | 21, 20, 21 with no syncs. With syncs and 16 workers, 6.0, 8.6, 6.4 |
| A bare writer to PostgreSQL | 53, 61, 67 | 137, 151, 189 |

**The overlap gains little:** 2 to 11% with four parts, and nothing with one. It was expected to give a third. It costs 85 lines, and is the first thing to delete if those matter more.
With memory to spare, the sink's process grew from 200 MiB to 490 to 810, in the shared pool and its garbage. Under the limit of 256 MiB it took 201 to 208.

**What stands in the way.** With one part the server is busy for a whole core, so that is one InnoDB thread's limit. Four parts keep it at 2.5 to 3 cores, and reach 68 to 97% of the bare writer, which has its statements ready and no store or puller beside it. Each commit also has a serial start and end: the look at the samples, and two rounds of commits. How the loss divides between those was not measured.

## What was not done

**Raw PostgreSQL was not folded into the replica.** Its 2,100 lines are mostly released behaviour that a replica lacks: a view with a watermark for each part, parts in separate processes, a guard against other writers, and waits for its user's constraints. By reading, a fold would save about 500, and need a second store for progress. The two now share the sorting by key.

**Neither moved onto the keyed driver.** That lets rows run ahead of the watermark, which both promise not to. For replicas, package `replica` is the driver, and the two dialects never call the catalog. It makes five kinds of call itself, and raw PostgreSQL four. Handing each in through the pump would move those lines, and delete none.

Inserts into a table with a second unique index still share one connection. InnoDB locks a gap beside a value that was lately deleted, so two connections could wait for each other.
