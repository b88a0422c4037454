# The bugs that the README lacked

After `5f0f7990` a model read the journal and the manual for every fault that they admitted and the README's known issues lacked. This page says what became of each.

- **Fixed** has a page and a test. † marks those whose reproduction on real processes was played again for this page, or on `8579e247`, and held. For the others only the page was read.
- **Listed** is now among the [known issues](../README.md#known-issues).
- **A limit** is stated in the manual, and no promise says otherwise.
- **A lead** is neither shown nor ruled out. No test can be expected to fail for it, so it stays among [the leads](leads.md).

## Lost data and wrong answers

| Entry | Outcome |
|---|---|
| Rows that went ahead of a rename kept the former name | [Fixed](bugs/rows-ahead-keep-former-name.md)†, and [after a crash](bugs/dead-owners-rows-ahead-of-a-rename.md) |
| History seed 93039 lost its history | [The check's fault](last-check.md#three-open-alarms) |
| A replica's trigger came late | [Fixed](bugs/delete-before-the-trigger.md)† |
| Others' writes at a destination stand until audited | [A limit](../docs/replicas.md). The replica's first promise now says so |
| A lowered retention hid Kafka's deletes | [Fixed](bugs/lowered-retention-hides-deletes.md)†. A reader that is further behind than the retention is [a limit](../docs/kafka.md#keeping-a-copy) |
| An update moved a row between partitions | [Fixed](bugs/hashed-column-update-spans-partitions.md) by a stop, with a proof that no records can mend it |
| `from-ticdc` chose `readers=events` in silence | [Fixed](bugs/from-ticdc-changes-meanings.md). With a checkpoint it keeps TiCDC's meaning, as [the manual says](../docs/from-ticdc.md) |
| An upgrade emptied a webhook's copy, or audited a replica | [Fixed](bugs/upgrade-changes-a-sinks-defaults.md)† |
| An old puller ignored a Debezium topic's keys | [Ruled out](leads.md#ruled-out) |
| `adopt=true` took a paused subscription's table | [Fixed](bugs/adoption-takes-a-living-table.md)†, [for every sink](bugs/living-owner-counts-as-gone.md)† |
| A sink, or its dead letters, bound an unmounted folder | [Fixed](bugs/first-run-binds-an-unmounted-folder.md), and [for dead letters](bugs/dead-letters-below-a-missing-mount.md), unless the mount is missing during the command itself |
| `verify` hid what it had not checked | [Fixed](bugs/verify-hides-what-it-skips.md) |
| A dead letter left a copy looking whole | [Fixed](bugs/dead-letter-leaves-copy-green.md)† |
| Widening changed virtual columns | [Fixed](bugs/widening-changes-virtual-values.md)† |
| Raw keys of no table are left out | [A limit](../docs/raw-keys.md), with [a failed attempt and a proof](bugs/raw-keys-of-no-table-vanish.md). A new subscription must consent; an earlier one is not asked |
| Kafka invented dates and text | [Fixed](bugs/kafka-invents-values.md)† |
| A copy by name resumes before a rename | [A limit](../docs/consuming.md#schema-changes) unless it gives `--copy-by-name`. [Making that the default failed](bugs/copy-by-name-resumes-behind-itself.md) |
| `consume` leaves the first `Clear` out of an empty file | No bug: [that file is a whole copy](bugs/consume-hides-clear-after-total-loss.md), and printing it always failed |
| `consume` acknowledges what a pipe's reader has not handled | [A limit](../docs/consuming.md). A pipe has no way back |
| A table vanished between a file sink's parts | [Fixed](bugs/table-vanishes-between-parts.md)† |
| Redis with `del=` keeps what is cached just after the delete | [A limit](../docs/redis.md). The sink [never sees that write](leads.md#ruled-out) |
| A gateway's consumer lacked rows; a table of two parts read as whole; a snapshot's row came late; two records of writes differed; seed 44011 lacked a row | **Leads.** See [below](#the-suspected-losses) |

## Leaks

| Entry | Outcome |
|---|---|
| What is swapped in under a tool's name is sent | [A limit](../docs/tables.md#what-can-still-get-out). [A stop at every swap would close nothing](rules-apply-forwards.md#what-no-rule-can-know) |
| Values that SQL copies, and copies of another shape at `create` | The same limit, and the same proof |
| Rules with patterns let copies out | [Fixed](bugs/pattern-rules-let-copies-out.md)† |
| A first exclusion sent a dropped copy | [Fixed](bugs/copy-sent-to-lagging-consumer.md)† |
| Archives and snapshots keep what is withheld later | A limit, and [the change now says so](bugs/change-hides-what-a-destination-keeps.md) |
| A missing access file kept its tokens | [Fixed](bugs/missing-access-file-keeps-tokens.md)† |

## Crashes, hangs and memory

| Entry | Outcome |
|---|---|
| A Kafka clear starts over on an empty disk | Fixed for small clears of tables†, and [listed](bugs/clear-starts-over-on-an-empty-disk.md) for the rest |
| Seeds 93012, 41076 and 96136 gave no verdict | [Listed](bugs/small-pullers-slow-snapshots.md), as the want of two scan slots. [93012 was slow](last-check.md#three-open-alarms), and the other two [now end](#seeds) |
| Seeds 42012, 44013, 44016, 41104, 90002 and 91052 broke `delivered` | The same line. [42012](checks.md#the-history-check-and-the-campaigns), 90002 and 91052 have since passed. For 41104, 44013 and 44016 the cause is inferred; see [below](#seeds) |
| Pullers did not exit after etcd was wiped | [Fixed](bugs/replaced-etcd-called-silent.md)†: the status names the remedy |
| A puller, and a process of sinks, each vanished once | Leads. No log was kept |
| `consume --until now` with `--where` hung once | A lead. Its path was read again, and 48 more runs among writes and DDLs all ended |
| Pullers of 128 MiB reached 161 with 200 streams of tables | Open. That case and the three PostgreSQL parts at 134 were not run again. [A limit of 128 MiB](bugs/large-rows-pass-small-memory-limit.md#one-count-for-all-stages) is passed with rows of 60 KB too, and four more cures failed |
| A convoy's leader waits with no deadline | No bug, by reading. It waits only for a reader at a lower offset, so there is no cycle. That one has its own deadline running, or shares a fetch whose asker has, and leaves the convoy as it ends |
| Sorters share unfairly | [Fixed](bugs/full-disk-fails-the-smaller-sorter.md) |
| A rolling snapshot whose every send blocks gets no rows | No bug, by reading. With no pages, sends go on blocking only if [the changes alone outrun the consumer](shared-resources.md#what-it-costs), and the promises leave out the wait for one's own consumer |
| `Split` can keep failing with `Options.Gateway` | No bug, by reading. It can fail [at a later rescan](bugs/split-batch-passes-rescan.md), as its comment says. The new stream's plan names the next rescan, so each costs one rollback at most |
| One replica's audit held up the others | [Fixed](bugs/slow-audit-holds-up-others.md) |
| Iceberg's compaction was never run for hours | Not a shown bug. It is [still untested](leads.md#never-tested) |
| A replaced consumer wins if the ledger was away and etcd is lost | [No rule can tell](bugs/later-change-hides-takeover.md). One consumer runs, and no row is lost |
| A lowered rate lets an exact snapshot outlast its hold | No bug: it is the operator's brake, and [the status says what will follow](bugs/lowered-rate-outlasts-hold.md) |
| An expression index with no primary key crashed the SQL front's MySQL | Not the product's. A replica gives such a table a key of its own. One with two such indexes was right after 480 inserts, with updates, deletes and eight DDLs |

## Time

| Entry | Outcome |
|---|---|
| A million changes a second | [Listed](bugs/limp-in-a-burst-lags.md) |
| Two million shards | [Listed](bugs/two-million-shards-lag.md) |
| Peaks of 9 to 16 s in `burst-then-collapse` | Outside the promise: that burst needs 1.8 times the pullers' CPU, and [all recovered](starts.md). Bursts beyond the CPU are [listed](bugs/full-feed-delays-every-priority.md). The peaks were not traced |
| A read of history stays on a thin path | [Listed](bugs/slow-puller-keeps-its-keys.md). [One fix failed](placement.md#two-seeds) |
| Typed rows' p99; the newcomer on separate machines; the sinks' speeds | Missed goals, and no promises. [Performance](../docs/performance.md) has the latest figures, which were not measured again for this page |
| A dead puller's sinks, and a slow etcd | [Measured, and listed](bugs/leases-wait-without-etcd.md) |
| A silent rollback beside another client | [Listed](bugs/silent-rollback-holds-watermark.md), with a new expected failure |
| A frozen node costs healthy shards 11 s | TiKV's own wait, and [a limit](../docs/guarantees.md#when-lag-passes-5-s) |
| `scan_cap` failed at 101 to 105 ms | [Fixed](bugs/saturated-window-breaks-the-cap.md) for registrations. [One run with slow pages](snapshot-tail.md) was not traced |
| A watermark stood for 69 s, and Go consumers' p99 rose, as pullers failed | [Listed](bugs/pullers-fail-in-scan.md). Neither was traced |
| History seed 14 took 69 s with zones | [Listed](bugs/slow-recovery-after-random-faults.md), and not traced |

## Statuses and documents

| Entry | Outcome |
|---|---|
| A slow node looks like its path; a hung consumer is not called stalled; `list` misses an import | [Listed](bugs/statuses-miss-a-cause.md) |
| Claims of a full link or CPU that the lab did not confirm, and two stalls with no true reason | Leads. [The 200 seeds](bugs/false-statuses-under-overload.md) were not played again |
| A consumer that crashes between scrapes fired no alert | [Fixed](bugs/restarting-consumer-fires-no-alert.md) |
| A waiting consumer was not told of a takeover | [Fixed](bugs/waiting-consumer-is-not-told-of-takeover.md) |
| A replica's lacks vanished while nobody ran it | Fixed in `a75d38ff`: the catalog keeps them |
| "Withheld columns never get out" | The manual no longer says so, and lists [what can](../docs/tables.md#what-can-still-get-out) |
| Four times in the manual were passed | [SIGTERM's is fixed](bugs/stop-has-no-bound.md). A frozen HTTP worker's and a sink's move are listed, and the manual corrected. It gives no time for a gateway's error |
| `performance.md` and the leads were out of date | Both have the points that were named |

## Tests that failed by chance

| Entry | Outcome |
|---|---|
| The watchdog's test | [Fixed](bugs/watchdog-test-ties-with-its-alarm.md) |
| The test of rows ordered by table | Fixed: its copy honours a rewind's ranges |
| The test of long turns | [Fixed](bugs/long-turn-ends-between-writes.md), in the product |
| The history check has not passed 100 seeds in a row | **Still so** when this was written. [The last 121](last-check.md#the-history-check) had 48 in a row on quiet cores |
| Five file sinks' tests timed out, three others failed once, and stray signals came | Leads, of crowded machines |
| The narrowed copies' test with `-seed 5` | It passed when played again, once. The model has changed since |
| The simulation of editions panicked once | Not played again for this page |
| The script of a restored PD fails now and then | [The script's race](bugs/pd-restore-empties-restored-table.md) |
| Checks that were made kinder | Not examined here. [Their review](checks-reviewed.md) has the verdicts |

## The suspected losses

Each was seen once or twice, its record is lost, and [no later run](leads.md#seen-and-tried-again) has shown it. The paths of the first two were read again for a cause. None was found, which does not rule one out.

- **The gateway** buffers no row and drops none: an event waits for the lease, and a failed send ends the stream. A stream that is read through a puller moves its position only at a checkpoint, and begins again there with `Opened`.
  Two losses below the gateway have since been fixed, and could look so: [a full disk](bugs/full-disk-loses-changes.md), and [a stale page](bugs/stale-page-from-a-leader-misses-commits.md) with zones. Nothing says that the run had either.
- **The table of two parts.** A part deletes its removed keys no later than in the transaction that stores its next watermark. But the other part may still show an earlier one, at which those keys belonged. The table then reads as whole, and is right as of `min(watermark_time)`. A checker that goes by the command's time would see just this. [One real fault](bugs/removed-keys-still-come.md) also fits.
- **The late snapshot row** has [a mended fault that fits](catch-up.md). **The two records** are the checker's and the stand-in's, and no puller writes either. **Seed 44011** lacked nothing when played again.

## Seeds

96136 [has had a verdict](bugs/small-pullers-slow-snapshots.md) since. 41076 was played again on `ab208144` with `--extras all`, on four shared cores of a machine whose load rose to 240.
It ended, and broke `delivered` for 78 streams, and `errors`, since the recovery from the loss of etcd outlasted the check's patience. No row was wrong. Its record says "scan slots" 13,008 times, so it is slow and not hung. It has not been played on quiet cores.

41104, 44013 and 44016 passed once each on `1ec163bf`, but with the default extras, which are lighter than a run with a loss of etcd.

## The manual

Three reviews named statements that were untrue, or contradicted another. Each was looked up again, and most had been mended with their bugs. These still needed a change:

| It said | Now |
|---|---|
| A plan: another destination "starts at the position", though it is loaded | The plan says that it gets a snapshot |
| A restore of etcd is safe unless PD's disk goes back with every puller's | Disks that are lost or away count too |
| Every sink gets every change | None is missed. Some sinks combine them |
| A replica's watermark is unconditional | Unless others write to it |
| Any limit from 128 MiB holds | Rows of a MiB need 256 |
| A frozen worker's part moves in 10 s | Not over HTTP |
| Slow pullers keep within 320 MiB of a node | But for a burst |
| An upgrade pauses no stream | Unless the changelog says so |
| A seek drops nothing else | It drops what is withheld |
| "Skip no record", yet "the higher `commit_ts` wins" | That compares only the partitions' last records |
| A row from TiCDC keeps its form | Nearly, with a link to the differences |
| `ef3b092d` is the last release | It is an earlier one |
