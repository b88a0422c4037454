# The history check's runs

[The check](../docs/internals/history-check.md) passed every seed of `9d9df55` while that release dropped scans at a seek and went on over a restore. It never played those: its sinks were sought and moved only with a snapshot, and no destination was restored.

## Skips and restores

The extras `skips` and `restores` have sinks of their own, so the older workloads make the same choices as before. Their rules come from the manual.

| Choice | Rejected | Why |
|---|---|---|
| A seek excuses a key only if its last change lies between the acknowledged position and the seek's time | The destination's last watermark as the lower end | A replay may have put older values back, up to the acknowledged position |
| That position comes from an export | `describe` | A puller may answer that from its cache |
| After `--changes-only`, the reader first applies all that the old destination got | Merging the two by time of arrival | The old one is read later than it is written, so a watermark could overtake its rows |
| A restored folder gets a new reader and a new record | Forgetting the lost markers | Every check then applies unchanged, also "each change once" |
| A stop that asks for a snapshot is accepted after any restore | Predicting when a backup can catch up | That depends on the store's history and on each part's last flush |
| After an outdated import, a restored folder need not list the changes below each part's exported position | Demanding a stop, as the first version did | Seed 22010 showed the case. The import clears the folder's rows and sends them again, which is the remedy that a stop asks for |
| A restore waits until no process is frozen | | It keeps the seeds in CI repeatable. So a former owner that wakes after a restore is not checked |

Against `9d9df55`, seeds 21001, 21003, 21005 and 21007 all failed, with `--subscriptions 1 --writers 3 --duration 45s --extras sinks,postgres,skips,restores`. That release refuses today's Go client, so the check was built to use plain gRPC only.

| Play | What broke there |
|---|---|
| A stream sought in mid-scan | `snapshot` and `bank`: the rest of the rows never came |
| A sink sought or moved in mid-scan | `replica` and `table`: the same, under a watermark |
| A restored folder | `complete` and `replica`: a marker covered changes and rows that no marker listed |
| A restored table | `table`: rows were missing under a watermark |

## Checks that were tightened

Each has a test with a record that the looser one passed.

| Check | It allowed | Now |
|---|---|---|
| `enterEdition` | Any edition after a repeated seek | One that the other try can have made or kept, in that try's generation |
| `repeatsRescan` | A rolling snapshot for any seek behind an import or a move | Only behind a rescan, at any destination, or an outdated import |
| The reader of tables | `partial_watermark` for `watermark` | A `watermark` means the store's exact rows, and a partial one needs a cause |
| The audit of webhooks, in `test/sinks` | Any overtaken duplicate | Not if its connection was used again, which shows that the sender never gave it up |

The first rule for a partial watermark wanted its cause in the epoch whose keys the part had. Seed 20013 showed that a part withholds its watermark a moment before it drops the keys that the same change removes, which the manual allows.

**Small pullers.** The least limit that is accepted gives open transactions 12 MiB, where 64 MiB gave 8. On seeds 23002, 23006 and 23008 with the default extras, neither size shed a shard for memory even once, by the pullers' own count.
So a smaller limit would not have brought much back. Even seeds now have a transaction that outgrows the memory: seeds 20006 and 20008 shed 6 and 11 times. `TestSmallPullersHaveToShed` fails without it.

## Seeds

These shared four cores with builds and with each other, on commits from `5c3105f` on.

| Seeds | Run | Result |
|---|---|---|
| 20001-20005 | `--extras all`, before skips and restores | All pass |
| 20006-20014 | `--extras all` | Eight pass, and 20013 failed by the check's fault, as above. Four even ones were fresh only once the writers had stopped, each beside other work |
| 22 of 22001-22026 | `--subscriptions 1 --writers 3 --duration 60s --extras sinks,postgres,moves,skips,restores`. The last eight did not wait for frozen processes before a restore | 21 pass, and 22010 failed by the check's fault, as above. In 22018 one read of history took 74 s, and ended as the writers stopped |
| 22018, four more times | The same, twice on `5c3105f` and twice on a later commit | **One of each pair hung.** No row was wrong |

Both were [a lost catch-up that was awaited for minutes](bugs/lost-catch-up-after-refusals.md), which is fixed.

These ran with `--extras all` on a full machine, each seed once but for the last row.

| Seeds | Commit | Result |
|---|---|---|
| 90001-90005, three at a time on eight shared cores | `ddc2ffd` | Four pass. **90002 broke `delivered`**: most of its snapshots were unfinished 109 s after the last fault. That looks like [the want of slots and CPU](bugs/small-pullers-slow-snapshots.md), and was not traced |
| The 47 odd ones of 90007-90099, two at a time on four cores | `ddc2ffd` | All pass. Nine were fresh only once the writers had stopped |
| The 36 even ones of 91002-91072, on four cores each | `2449b04` | 29 pass. **Seven broke `replica`**, by [a watermark under the wrong epoch](bugs/watermark-carried-into-later-epoch.md) |
| Those seven again, beside the whole test suite | `874bb9f` | None broke `replica`. **91052 broke `delivered`**, at a load of about 140 |
| 96001-96021, on four cores | `51877ea` | 19 pass. 96015 failed [by the check's fault](#a-peek-that-outlived-an-import). **96016 broke `resume`**, which `5e298ae` fixes |
| 96101-96132, on four cores | `5e298ae` | All pass |
| 96133-96145 and 4056, on four cores | `6413b9f` | 13 pass. **96136 broke `delivered`**: [a stream waited for memory](bugs/stream-waited-for-memory.md) |
| 97001-97004, with `--upgrade-from` the release `9d9df55` | `6413b9f` | All pass |
| The odd ones of 97101-97107, with `-race`, `--subscriptions 6 --writers 3` | `6413b9f` | All pass, with no race |
| 96136 twice and 4056 once, to trace that, at a load of about 150 | `98f77c5`, logging its claims | 96136 passes. **4056 broke `delivered`**, for [a consumer that kept restarting](bugs/restarting-consumer-outgrows-the-disk.md) |
| Each twice more, with under two cores a run, at a load of 230 | `6413b9f`, logging its claims | **All four broke `delivered`**, for dozens of streams. That was taken for the want of CPU |
| 98001-98100, five at a time, the even ones on four cores each | `2744e7b` | 99 pass. **98008 broke `errors`**: a table "could never be read". Its sink was moved there and away again within 1.4 s, and had run for 0.15 s of that, so the table was never made. The check asks too much there, and has not been changed |

### Before `9d9df55`

These ran on `0ac1e4d` with `--extras all`, five at a time on 16 cores. Each seed was played once. **One run lost snapshot rows silently.**

| Run | Result |
|---|---|
| `--seeds 77001-77100`: 612,000 transactions, 36 million rows read, 30,000 faults, 29,000 bank totals in PostgreSQL | **99 pass** |
| Pullers built with `-race`, `--subscriptions 6 --writers 3 --seeds 77301-77306` | All 6 pass, with no race |
| `--upgrade-from` the release `c298870`, `--seeds 77201-77204` | All 4 pass |

Seed 77017 broke `snapshot`, `replica` and `versions`: a rolling snapshot lacked 20 rows at its first watermark. It had passed over some keys whose changes were behind, and a page of their shard then counted them as scanned. `14ac61f` fixes that.

Half of the hundred were fresh within 22 s of the last fault, and 38 took over 30 s, up to 99 s. One more passed but was fresh only once the writers had stopped, as were three of the race runs and one upgrade.
All five are even seeds, which ran with 64 MiB. With two cores for each run, such seeds can break `delivered`.
The journal has [what the check has found](checks-reviewed.md#what-the-runs-found), and [the faults that were planted](checks.md#the-readers-rule-postgresql-and-an-upgrade) in real pullers.

[Small pullers](small-pullers.md) has the slowest seeds, and [earlier measurements](measurements.md#the-history-check) the run against release `1092ed5`.

## A peek that outlived an import

Seed 96015 broke `edits` on `51877ea`: a peek "opened in an edition which nobody made". The check was wrong. The peek was cut off for 4 s, in which its subscription was sought, deleted, and imported from an older export.
Its position was valid again, so the Go client went on, in the edition by which that import refilled the copies. The check allowed such a peek, but knew only the editions of the generation in which it began.
It now judges that stream by the refill, and the same record passes. Any other edition, and any consumer that is no peek, still fails (`TestAPeekThatOutlivesAnOutdatedImportIsJudgedByItsRefill`).

## Losing etcd

The `etcd` extra was first run before the ledger. Seed 3 showed [a shared copy keeping unfollowed keys](bugs/shared-copy-keeps-unfollowed-keys.md) on real processes.

With the ledger, runs had `--subscriptions 4 --writers 2 --shards 16 --duration 21s`, and the extras `etcd,sinks,postgres,edits,imports,batches,takeovers,backups,gateway,skips,rolling`.

| Seeds | Passed | The others |
|---|---|---|
| 7001 to 7011, with one core each | 8 of 11 | In 7004 and 7009 the check's operator forgot that it had deleted a subscription. In 7008 small pullers did not catch up in time, as [below](#with-tables-and-a-loss-of-etcd) |
| From 7015, with under two cores each | 40 of 40 | |
| 601 to 608, upgrades from `9638e84` with other extras and no loss | 8 of 8 | |

While the extra was written, the check raised four false alarms. It did not know that a second import of one export refills, that an outdated export which takes only changes replays, or that a copy of its own
has all other keys cleared until it acknowledges. And it wanted a notice for a clear that the loss had cut short. It also once handed a consumer a position from before its copy's last clear.

## With tables and a loss of etcd

These ran on five cores, on a busy machine.

| Run | Result |
|---|---|
| 7004, 7008 and 7009 at the full basic load, five runs at once | 7004 and 7009 pass. **7008 broke `delivered`** for 30 parts |
| The same three at their first, smaller size, three at once | All pass |
| 11 and 12 with `--extras all`, one at a time | 11 raised false alarms of the new rules. **12 broke `delivered`**, by [the stand-in's fault](history-of-tables.md#what-it-found) |

Seed 7008 is [the slow snapshots of small pullers](bugs/small-pullers-slow-snapshots.md), as far as its second failure shows. Faults go on while a backup of etcd waits for every operator, so on a starved machine they lasted four minutes.
By then 48 shards had become over 200, and PD's restore refilled most subscriptions at once, with two slots a node. Nearly every stream said "scan slots", and snapshot rows still came when the check gave up. Seed 12 was as slow with five cores to itself, until it stuck.

### The hundred seeds

Seeds 9101 to 9200 were each played once, four at a time, at the full basic load with `--extras etcd,tables,http,gateway`. So they had **no sinks and none of the other extras**: with all, a seed costs about 400 seconds of CPU, and these cost 107.
They ran on `8111bd2e`, `883375d4`, `029d2300` and `9dc2bb8d`, about a quarter on each. Together they had 25,000 faults, of which 3,500 were DDL, and read 16 million rows of keys and 2.3 million typed rows.

**88 passed.** None of the other twelve had a wrong row or a wrong copy.

| Seeds | Cause | Since |
|---|---|---|
| 9110, 9130, 9158, 9182, 9190 | **The product's.** A subscription was paused after the backup, and its later export was imported after the restore. That export is current, and yet every row came again | `6a40c4d1` fixes it. Played again, 9110 and 9130 pass, and 9158 showed the fault below |
| 9136, 9141, 9145 | The check's. A Go client repeated an acknowledgement, and the restored etcd took it before the new epoch | Allowed, if its session and edition are in the backup. The same records pass |
| 9163 | The check's. A new copy inherited a position, and was asked for a change from before it | The same record passes |
| 9159 | A seek of a subscription that had lost its history was refused until it was claimed. The manual had left that step out | The manual has it, and the operator follows the refusal. Not played again |
| 9181, 9196 | A puller with an empty disk was the first to start on the lost etcd, and so began a new lineage. Go clients and the gateway then wait until they are restarted, as [the manual](../docs/internals/cluster.md) says | The operator restarts them. Played again, 9181 passes, though the race need not have recurred |

Before those, 9001 to 9003 all broke `genuine`, by [updates that arrived as inserts](history-of-tables.md#what-it-found).

In its second run, 9158 held and refilled a subscription to tables that nobody had changed. A new consumer's first stored acknowledgement owed the rows of an import that had just ended.
By a reading of `storeProgress`, that is taken for a copy that has gone back, which outdates every export and backup. It costs a scan, and no right answer. It has been [fixed](bugs/takeover-in-a-ddls-scan-outdates-exports.md).

Seeds 9201 to 9244 were then played once each on `541ea555`, with the same extras. 43 passed.
**9230 broke `delivered`,** with two scan slots and 128 MiB. A subscription to tables was refilled although its state was current, and had not finished at the end. It was the same fault. The refill had no consumer, since the check's operator stops at its first failure.

### While the feed, the legs and the scans were rewritten

There were 99 runs on five cores, up to three at once, and often beside builds. Most had `etcd,tables,http,gateway`. Some added `sharing`, or had tables beside sinks and PostgreSQL, and 26 were the four seeds of `make test-faults`.
None had a wrong row or a wrong copy.

| Build | Passed | Failed | Stopped unfinished |
|---|---|---|---|
| `e179ac29` | 25 | 10004, 11001 | 3, 10000, 10002, 11002 |
| Near `0372e253` | 2 | 11005 | |
| Near `7c87c1e1`, and `d75698bc` | | 3, 9101, 11004 | |
| `490a6121` | 12 | | |
| Near `e71b8c01` | 11 | | |
| `47d7332e`, `5e677c88` | 21 | | |
| `0923aa92`, `7fe4051a` | 18 | | |

| Seeds | Cause |
|---|---|
| 9101, in an earlier run | [A position was compared with a consumer that had long stopped](bugs/forgotten-departure-refuses-position.md) |
| 10004 | [A restored catalog took a late acknowledgement](bugs/restored-catalog-takes-late-acks.md) |
| 11005 | [An exact snapshot became a rolling one](bugs/change-of-parts-makes-snapshot-roll.md) |
| 3, 9101, 11004 | Two panics, each only minutes old. A puller reads TiDB's definitions under a subscription that has no stored head or shape, and two calls of the catalog had come to need those |
| 11001 | `delivered`, with all extras on shared cores. A restore refilled most subscriptions at once, and rows were still coming when the check gave up |
| The unfinished | They had all or nearly all extras, on shared cores. Faults go on while the loss of etcd waits for each operator, so a slow run gets more of them. In 10002 seven creates had not returned after four minutes, which was not traced |

**`--extras all` needs five cores to itself.** Seeds 11003 and 11002 then passed, in three and seven minutes.
The second passed with seconds to spare. Its flapping consumer got no checkpoint for 140 s, since its rows came far out of time order and it crashed after each 4,550.
Its pullers had 16 MiB of disk, so that looks like [a known issue](bugs/restarting-consumer-outgrows-the-disk.md).

## With shared scans and frames

Seeds from 31001 ran on `897beeff` with `--extras etcd,tables,http,gateway,sharing`, nine at once on 16 cores. Four of 56 failed.

| Seed | Cause |
|---|---|
| 31042 | A wrong copy: [a stored position skipped a replay](bugs/stored-position-skips-replay.md) |
| 31010 | [A lost ledger went unnoticed](bugs/lost-ledger-passes-for-pending-create.md) |
| 31047 | The check took `Opened` for a successor's first row |
| 31004 | After a restore, a subscription whose history is gone can show as failed just before it is held. The check's operator missed the hold, and now waits for it |

Seeds 41001 to 41132 had the same extras, six at once on ten cores and at times beside builds, with a load average of 94 to 193. Of the 126 that finished, 117 passed, and at most 46 in a row. None had a wrong row or a wrong copy.

| Build | Seeds | Passed | Failed |
|---|---|---|---|
| Near `b075f32f` | 41001 to 41076 | 71 | 41006, 41025, 41072, 41074, 41076 |
| Near `c409c62e` | 41077 to 41085 | 9 | |
| `c409c62e` | 41086 to 41125, and 41127 | 37 | 41088, 41093, 41096, 41104 |

| Seeds | Cause |
|---|---|
| 41006, 41025 | [A puller that had just started exited](bugs/waiting-puller-exits-at-its-witness.md) |
| 41072, 41074, 41088, 41096, 41104 | `delivered`, with two scan slots and 128 MiB: the snapshots after the loss of etcd had not ended. In the first two, rows were still coming. That looks like [a known issue](bugs/small-pullers-slow-snapshots.md) on starved cores, but none was run on quiet ones. 41074 also broke `fenced`, for seeks in the run's last second |
| 41076 | No verdict. With the same small pullers, the time for the loss of etcd ran out before it was lost. **Not traced,** and like 10002 |
| 41093 | `edits`, in a run that restored PD's etcd: three streams opened in an edition that the record does not have. **Not traced** |

## Since `f4bab5e9`

The machine's 32 cores had a load of 100 to 200 during nearly all of these.

| Build | Seed | Result |
|---|---|---|
| `45c51166` | 9101 | **Broke `fenced`,** through [a gap in the check](bugs/history-check-gives-no-verdict.md) |
| The same | 9102 | **Placement was killed** by a signal that the check had not sent. See [the leads](leads.md) |
| `1a21d358` | 9101, four times | All passed |
| The same | 10002 and 98008, with all extras | Each now ends with a verdict. **Both broke `delivered`,** for 87 and 72 streams, and nothing else. They have two scan slots, which suggests [a known issue](bugs/small-pullers-slow-snapshots.md), but neither was traced or run on quiet cores |
| `04aafc6e` | 3 twice, 4 and 9101 | All passed |
| `4cb15d56` | 9101, 20 times, at a load of 12 to 36 | All passed |
| The same | 3, with `--extras all,-tables` | **Broke `takeover`,** through [a bug of the leases](bugs/delete-revives-displaced-consumer.md) |
| With its fix | The same, three at once, at a load of 170 | Two passed. **One broke `takeover`,** [in another way](bugs/takeover-overlaps-after-lost-etcd.md) |
| With both fixes, on four cores | 3 twelve times, 4 twice, 9101 and 41074 | None broke `takeover` or `fenced`. **Two runs of 3 broke `delivered`,** each beside a second run and other clusters on those cores. One was [a consumer that keeps crashing](bugs/restarting-consumer-outgrows-the-disk.md). In the other, calls to etcd timed out and leases kept lapsing |

No run of 9101 had a failed export, so nothing shows a second bug beside [the refused import](bugs/lapsed-puller-calls-itself-old.md).
The check still plays no flashbacks. It can also count a consumer as not cut off if the run ends during a seek, since it marks a consumer as replaced before it sends the seek.
Operators seek so late only after lost history, and the run waits for them unless its time is up. So that verdict nearly always comes beside `delivered`, as in seed 41074, whose record is gone. Trace one that comes alone.

### The untraced failures of `delivered`, played again

These ran one at a time, on four cores that builds and other clusters shared, with up to 120 threads waiting. Those from 41072 to 41096 had `--extras etcd,tables,http,gateway,sharing`. The others but seed 4 had all extras. No verdict had a wrong row.

| Seed | Build | Result |
|---|---|---|
| 41072, 11001 | `c127d989` | Both passed, but were fresh only once the writers had stopped |
| 41088 | The same | **Broke `delivered`** for 18 parts, none of which had its first watermark |
| 96136, 10002 | The same | **No verdict.** The time ran out while the subscriptions were being recovered from the loss of etcd. Neither was traced |
| 98008 | The same | Stopped after a minute, to free the cores |
| 41096, and 4 with the default extras | Near `3dab3a31` | Both passed, and were fresh after 19 and 36 s |
| 41088 again, with fewer clusters beside it | The same | Passed, and was fresh after 24 s. It made 7,000 transactions, where the failed run made 23,000. Nothing was fixed for it in between |

Seed 41088 is [the want of slots](bugs/small-pullers-slow-snapshots.md). In its last 100 s those parts' heartbeats said "scan slots" 1,091 times, "a puller to answer" 115 times, and nothing else more than 13 times.
Twelve of them got rows in the last 3 s, and two had got none. The [pullers' memory](bugs/large-rows-pass-small-memory-limit.md#under-random-faults) was sampled too.

Seeds 41104, 90002, 91052, 77008, 100, 7008, 504, 9100 and 9110 have not been played again.

## With subscriptions that are behind

Unless a row says otherwise, these had `--extras tables,behind --subscriptions 1 --writers 1 --shards 12`, on four busy cores.
For `f4bab5e9`, copy `lab/history` and `lab/proc` into its tree and build the check there, since that contains the Go client.

| Build | Seeds | Result |
|---|---|---|
| `f4bab5e9`, with today's client | 120001 to 120003 | **All broke `errors` and `delivered`,** since the protocols differ, and one `fenced`. Two broke `replica` too, over plain gRPC |
| `f4bab5e9`, with its own | 120001 to 120006 | **All six broke `replica`,** 20 times in all, and nothing else. Two of those look like the check's own fault below |
| The same, with that fault mended | The same | **All six broke `replica`,** and nothing else: 14 streams' copies lacked rows, 3 had wrong values, and 8 had not got a rescan |
| Shortly before `ba908fa5` | 120001 to 120006 | Five passed. **120006 broke `resume`,** with [a heartbeat before `Opened`](bugs/heartbeat-before-opened.md) |
| `ba908fa5`, with `etcd` and `edits` too, and three subscriptions | 122001, 122015, 122017, 122023, 122051 | All passed. Each lost PD's etcd, under [the stricter rules](checks-reviewed.md#the-checks-that-were-restored) |
| Near `f0cdaac2` | 120007 to 120018 | Eleven passed. **120013 broke `replica`,** by the check's fault |
| The same, with the flags of `make test-faults` | 9101 three times, and 3 with `all,-tables` twice | All passed. One run of 3 was fresh only once the writers had stopped |
| `d72c53d9`, on other cores | 121001 to 121100 | 98 passed. **121056 and 121095 broke `replica`,** by the same fault of the check |
| `47657fab`, with `--duration 60s` | 123001 to 123008 | All passed |
| The same, with only `--extras all,behind` | 124001 | Passed |
| `ba908fa5`, reading new ids 20 ms late, with only `--extras tables` | 31 | Broke `complete` and `replica`, [as it should](history-of-tables.md#that-it-can-fail) |

In 120013, 121056 and 121095 a seek skipped the `ADD COLUMN` of a column with no default. The manual gives it NULL where `Tables` has no `added_value`, and the check's copy gave it nothing. The three records pass with that mended.

## Seeds 10002 and 98008, traced

These had `--extras all` and four cores, some of the time beside builds and tests. Each is one run. The first three builds after `1ed88b17` also logged every read.

| Seed | Build | Result |
|---|---|---|
| 10002 | `1ed88b17` | Stopped by us at 470 s. [The check had waited for a batch](bugs/history-check-gives-no-verdict.md#the-verdict-was-still-false), and lost etcd only at 377 s |
| The same | With the check mended | **Broke `delivered`** for 78 streams, behind [a puller that let none in](bugs/waiting-streams-keep-each-other-out.md) |
| The same | With that bug's first fix | **Broke `delivered`** for 8 |
| The same | With both | **Broke `delivered`** for one, [a consumer that keeps crashing](bugs/restarting-consumer-outgrows-the-disk.md). It got its first checkpoint once the others' snapshots were ending, made up 200 s in 85, and was still reading its snapshot at the deadline |
| 98008 | `5a5e5ebd` | Passed, but was fresh only once the writers had stopped |
| 10002 | Near `ec55cb94` | The same |
| 3 and 9101, with the flags of `make test-faults` | The same | Both passed |

No verdict had a wrong row. Seeds 41072 to 41104 had the same small pullers and a loss of etcd, but fewer streams, and were not played again.
