# What the fault campaigns found, after progress by range

## The problem

Both campaigns had to pass 200 new seeds, with no false reason in any status. On `42abb27` and just after, with six seeds at a time on an 8-core machine, 8 of the overload campaign's first 64 runs failed, and 1 of the plain one's 18.
No row was ever wrong. A failure seldom came back when its seed was played again, since a seed does not fix the timing.

## The method

A report says which shard or status was wrong, and not why. So the seeds ran on a build that also logged every registration and who ended it, every page, and each step of the controllers. That patch was never committed.
Each failure was then read from its own logs, and each fix has a test in its package.

## The failures

| Check | What the trace showed | The rule that changed |
|---|---|---|
| `retry_rate` | An heir set a shard apart behind a lock, dropped it 80 ms later, and followed it again after 1.5 s | Dropping a shard takes [the same test](long-transactions.md) as any other choice to end a registration |
| `retry_rate`, 4 seeds of 160 | A silence ended in "region not found", and the shard was registered again on the same route after 0.5 s | An error whose route proves unchanged is no change of topology, so the five seconds hold |
| `over_capacity` | The machine was short of CPU, so echoes took 20 to 50 ms on a link that was a fifth full | A link is over capacity only if changes pile up too |
| `no_silent_stall` | Two slow echoes made 2.3 Mbit/s the capacity of a 12 Mbit/s link. Bulk work crept up by a fiftieth of that, and blamed the link for 11 s | It creeps by a fiftieth of the most that has passed |
| `no_silent_stall` | A scan that waited for slots still blamed a shard's old error, since only a page cleared that | A setback is cleared once no shard is backing off |
| `fresh_after_faults` | An established stream stood still for 50 s, until the last snapshot ended | It no longer joins a newcomer's unfinished refill. That cause was found by reading: the log of that run does not prove it |
| `retry_rate`, 3 seeds of about 600 | The puller's clock was behind the store's, so a lock looked younger than a second. We first put that down to a restart of placement. But seed 61082 repeated it, with placement's answers held up | The clock's estimate counts from when the timestamp was asked for |
| `retry_rate`, seed 61082 | A shard that had missed a round was registered again 4.3 s after a registration behind a lock | That choice takes the same test too. With both changes the seed passed 6 of 6, after failing 3 of 3 |
| `over_capacity`, 1 seed of 181 | A puller's inbound link was full, so its sends waited for acknowledgements. It blamed its path out, which was three quarters full | A full link of its own, in either direction, explains a backlog |
| `drained` | A consumer's first call, which a partition had held, arrived late and displaced its own retry | None in the product. The lab's plain consumer had ignored the manual's rule on `replaces_session` |

For the second row we could have excused the repeat, since the store had ended the registration. But the format excuses only changes of topology, and the puller can tell.
The price is that such a shard's readers may wait up to 5.5 s after its lock has gone.

## Newcomers that are late after the faults

When two of four nodes fail, the other two are left with nearly half of the shards each. Neither leads "most of the store", so the newcomers get [no extension](lab-checks-among-faults.md#a-second-look), and those nodes may owe 17 to 35 s of pages.
The overload campaign then missed its 30 s in 16 of 160 seeds, by up to 16 s more than the debt.

We guessed that slots stood idle. They did not: in three traced runs the busiest node's were about 95% busy until the last page. The time went on pages that the debt does not count.

| Pages after the last fault, on the busiest node of seed 21007 | Before | After |
|---|---|---|
| A shard's first page | 679 | 824 |
| Further pages of the ten large shards | 112 | 48 |
| Pages that had been read before, and were lost with a puller, a consumer or a leg | 44 | 55 |

These are single runs, and the first row differs because the faults had left more unread.

- **Pages cut for a short link.** While a newcomer gives way, its pages were what its rate carries in 30 ms, down to 4 KiB. A shard of 150 KB then takes 37 pages, at 100 ms of a slot each.
  The least page is now 32 KiB. With that, `thin-links.yaml` had lag p99 of 0.56 s against 0.66 s, and `thin-flows.yaml` 0.24 s both ways, in one run each.
  `consumer-link.yaml` gave 2.9 to 6.2 s with it and 2.7 to 7.7 s without, on four seeds. Messages to consumers keep their 4 KiB, since they cost no slot.
- **A new job was charged 64 KiB for each read** until its own had finished, and a gate does not give such refunds back. It now starts from the last job's mean. We did not measure that alone.
- **A rolling snapshot's repair was due after all of its own pages.** One gap then held its changes for up to 40 s. A position counts a page only once the changes up to it have been sent, so a consumer's restart lost every page since.
  The repair now goes first. In seed 21013 the pages that were read again fell from 642 and 509, in two runs, to 23.
- **Pages that were read ahead** are lost when their leg ends, about 100 to 550 in a run. Keeping them would need a cache of pages outside any leg, and was not built.

The first 4 s after the faults also go to the registrations of restarted pullers, which rightly come first.

## The last round

Each campaign played 200 seeds that nobody had run, on `104a21e`, three or four at a time on 8-core virtual machines. Each had about 4,300 faults and 51 million rows.

| Campaign | Seeds | Passed | Failed |
|---|---|---|---|
| Plain | 60001 to 60200 | 200 | |
| Overload | 61001 to 61200 | 191 | 61082 on `retry_rate`, which is mended above, and eight on freshness |

Each of the eight was played again with its pages logged. The last column is from that second run: the share of the time after the faults in which the busiest node's slots were reading pages.

| Seed | Fresh after, s | The busiest node led | It owed, s | Its slots were busy |
|---|---|---|---|---|
| 61014 | 30.4 | 43% | 28.5 | 98% |
| 61040 | 31.8 | 43% | 25.4 | 89% |
| 61065 | 33.4 | 43% | 20.6 | 96% |
| 61066 | 32.4 | 44% | 24.5 | 94% |
| 61081 | 37.6 | 49% | 32.0 | The second run left another layout, and passed |
| 61144 | 30.1 | 33% | 21.4 | 82% |
| 61186 | 30.8 | 44% | 26.6 | 98% |
| 61197 | 30.4 | 49% | 27.9 | 92% |

Only 61081 is beyond any puller by arithmetic. In the others the store's speed accounts for most of the time, but a better puller might have saved the 0.1 to 3.4 s by which they missed.
The check was left as it is, although its step at half of the store is steep: a node with 51% earns its whole debt, and one with 49% nothing.

The plain campaign's clean result is partly luck. On an earlier build, with five seeds at a time, 8 of 297 were late in the same way.
One more of those, 17472, failed `no_silent_stall` by 0.6 s: two of three pullers were cut off, placement was mostly down, and the lab got neither a status nor a heartbeat. We did not find why the third puller gave none.

After four more fixes, `bbe58a0` played 40 new seeds of each (62001 to 62040, and 63001 to 63040) on a 32-core machine whose load was 100 to 195. The plain campaign passed 38, and the overload campaign 35.
All seven failures were newcomers, fresh after 30.7 to 44.5 s, where a node with 42 to 49% of the store owed 25 to 32 s. We did not play those again, so we cannot say how much was the want of CPU.

`0ac1e4d` played the overload campaign's seeds 82001 to 82200, nine at a time on 14 cores of a full machine. It passed 178. Twenty were late newcomers, and two failed `over_capacity`. No row was wrong.
In 82001, a puller that got about a tenth of the CPU that it asked for blamed a link that had no queue. Twelve at a time on 11 cores that another run was using too, most of seeds 81001 to 81044 failed, and that run was stopped.

Four late seeds were played with every page logged. The busiest node's first pages took 23 to 29 s, its later, empty and repeated ones 1.3 to 1.9 s, and up to 4.5 s passed before pages began.
In 61144 those first seconds went to restarts, and to established streams that had 28 s of changes to fetch.

## After the fixes

`e3ce2b2` played 50 new seeds of each, two at a time on four cores of a busy machine. Each campaign had about 1,100 faults and 13 million rows. No row was wrong, and no check of a status failed.

The plain campaign passed all of 94001 to 94050. The overload campaign passed 42 of 95001 to 95050. The other eight are late newcomers of the kind above:

| Seed | Fresh after, s | The busiest node led | It owed, s |
|---|---|---|---|
| 95005 | 31.5 | 44% | 25.7 |
| 95014 | 34.0 | 49% | 28.7 |
| 95026 | 31.6 | 47% | 26.2 |
| 95029 | 33.5 | 43% | 30.6 |
| 95034 | 31.0 | 43% | 22.0 |
| 95035 | 35.1 | 49% | 27.9 |
| 95036 | 40.3 | 48% | 33.5 |
| 95040 | 32.9 | 45% | 27.4 |

Two owed more than the 30 s. In all eight the newcomer was live 3 to 9 s after that node's slots could have read one page of each shard. Their pages were not logged.
