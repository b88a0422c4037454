# Schema changes within a long debt

In two of [three runs](cost-of-typed-rows.md) of `larkspur-tables.yaml` the new subscription stopped at about its first DDL, 139 s behind.

We first guessed at a deadlock between the pieces that are paused and the schema change that is due. A twentieth of the scenario, with the stream's state printed each second, showed none.
What it did show, once the pullers' disks were cut to match, is that the debt falls off the log. The store then gives it in key order, and a stream passes on nothing that follows a DDL until it has all that precedes it.
At full size that is about 6 GB against a memory of 1 GiB. So the stream must drop it, and read the whole debt again for each DDL. That last step is from reading and a unit test: the full-size runs kept no logs.

| Option | Reads of the debt | |
|---|---|---|
| Hold only the tables that a DDL names | One | Not built. Every sink and check relies on a DDL having one place among all rows |
| The puller sorts such a debt by time, in as many refills as its disk needs | One for each diskful | Built, in `9aa92515`. The store sent 6.1 GB of catch-ups where key order took 2.0, and the stream was live at 181 s against 114. One run each on three saturated cores, so the bytes say more than the times |
| End each read in key order at the next DDL | One for each DDL | Not built. It saves the consumer's link, but TiKV's catch-up has no upper end |
| **The stream holds the rest on disk** | One | Its sorter could already spill. Past the disk's limit it reads again, as before |

Raw keys' debt fits on the same disks. That of tables was about twice as large, since the log kept each update's old row, which the legs then left out. It now keeps those only while some subscription reads them.

| `larkspur-tables.yaml`, in turn | Live at | Standing lag p99 | Pullers' CPU | Consumers' |
|---|---|---|---|---|
| `e179ac29`. A third run, on a starved host, never began | **Never, never** | 1.98, 4.01 s | 1,291, 1,398 s | 1,741, 1,847 s |
| `897beeff` | 133, 133, 131 s | 1.93, 1.77, 1.70 s | 987, 1,054, 1,018 s | 1,555, 1,592, 1,539 s |

The two changes were not measured apart, and that build also has ticks, frames and a cheaper lab. All three runs miss the goal of 1.5 s, and two miss that of 1.2 times the floor, with 1.22.
