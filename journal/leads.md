# Leads

Suspicions that nobody has followed up. Each comes from a model's reading of the code, unless it says that it was seen. What has been shown is among [the bugs](bugs/README.md).

## Seen in the last runs

- History seed 94064 broke `fenced` twice on starved cores, and passed with room. [Its record was lost unread](last-check.md).
- In history seed 96136 with `--extras all`, on starved cores, a puller did not exit on SIGTERM. Its stacks were deleted unread. The check says so of any puller that is still stopping when its own time is up.
- An OpenSearch sink once gave its reader nothing for 100 s.
- In one of three runs of `pullers-fail.yaml`, a Go consumer of scattered keys [lagged 5.1 s](final-runs.md).

## Sinks

- An archive in files, in Kafka or behind a webhook [knows of no swap](archive-notes.md) in history that it has lost, or from before the upgrade. A later `DROP` of the former table counts, if it is not skipped.
- The readers of an archive in files give each key's last row. So once a column is withheld, the values that live rows had in it are only in the earlier files.

## Following the store

- `KvScanLock` fails on the in-memory locks of commits in flight. The stand-in has none, so only a unit test meets them.
- The feed's own cancelling of a stalled or crowded catch-up, and a poll's for want of memory, can still end other clients' registrations if it was the shard's first.
- On real TiKV, a late lock that was shed may escape regrouping.
- Each of three batches of about 100 history seeds found a silent loss, since fixed. About 150 runs under other checkers, after `14ac61f`, found none. More seeds may.
- `tikv/history.go` ignores `Event.Skipped`. That is safe only while nodes cut a catch-up's messages below 8 MiB.

## Stalls and lag

- Seen once, in an invalid run: a newcomer to tables whose logs were all lost [never went live](history-speed.md).
- Seen once, on busy cores: a shard with transactions of 8 MB changed its leader every 2.3 s, and a puller of 128 MiB finished no catch-up of it in 68 s. Its status said so.
- Seen three times, on very busy cores: `large-rows-in-little-memory.yaml` had streams that were not live after two minutes. Two of those builds had changes that were dropped.
- Seen twice: with 128 MiB and rows of 60 KB, streams still waited for scan slots 60 s after the writes had stopped. It may be plain overload.
- Seen once: with one lock on an `r` key, 128 MiB and 2 MB/s of other writes, polls fell 4 s behind in 30 s.
- Seen once: consumers still waited for their predecessors 40 to 50 s after the last fault. Two of three such runs fit the wait of a minute for a silent puller. Three later ones, with faults of etcd, waited about 60 s. [A restart of etcd begins that minute again](bugs/leases-wait-without-etcd.md), but only while a puller's address stays empty, and nobody checked that in those runs.
- By reading: `FirstConsumerWait` takes a store's time from a puller's, so a snapshot's `seconds_waiting_for_consumer` is off by as much as their clocks differ.
- Seen once: a shard with a large purge each second lagged 16 s while four cores were shared among seven runs, and 2.5 s alone.
- Seen once, on a crowded machine: since `7909ac8`, healthy consumers of 450 KB rows beside 16 slow ones lagged up to 48 s, where they had 39.
- A repair whose shard has no leader that answers keeps its other keys from being attached. The read itself ends after 15 s and follows a new leader, and the leg's watermark waits for that shard anyway, so only rows above it are late.
- Seen once, at a load of about 300 on 32 cores: `narrow-return.yaml` was live at 329 s, where 240 is allowed.
- A sink that must read previous values from the store waits for each group's round trips in turn. With 400 ms added to each, a test of 8 s took 43 s, and on a starved machine such a sink fell two minutes behind.
- With over eight held ranges in a slice, stamps are coarser, so a watermark may wait for another subscription's transaction.
- Two full pullers that relay for each other can wait on each other until the eviction after 1 s.
- Seen once: a puller that was cut off from its peers gave plain streams 13 to 17 s of lag.
- Seen once: of two dozen snapshots of half the store, created at once, the oldest was projected to need 601 s. Nobody checked whether it was announced as paced.
- Seen, and not traced: history seed 504 was not fresh 108 s after its last fault, on a crowded machine, and seeds 9100 and 9110 needed 49 and 46 s. Four of 28 runs of another checker were slow too, on two loaded cores.
- Seen once: with 128 MiB and rows of 20 KB, snapshots waited for 120 s. In another run, late consumers that read at full speed gave a standing one 8 s of lag.

## Memory

- Seen once, on `b854addb`: a puller of raw keys, with slow consumers and 4 MiB of disk, reached 133 MiB of 128. The shares allow 32 MiB for the code, and about 41 are resident.
- Seen once: with `GOMAXPROCS=32` on four cores, a puller reached 246 MiB of 256.
- A process weighs the catalog after loading it, so one that is far too small may pass its limit as it exits.
- Seen once: three very large creates and an export took a puller to 1,990 MiB of 2,048.

## Consumers and gateways

- Seen once: `describe` gave the old generation just after a seek.
- If `consume` cannot overwrite a torn line, the write fails, and a row that was glued to it stays so. That row comes again.
- Behind a slow proxy with deep buffers, a plain gRPC consumer may be dropped by the puller's keepalive.
- Seen once: six calls of `Ack` timed out together.
- Seen once: a waiting stream got `ABORTED` 47 s after a seek.
- Seen: 10 to 30 Go consumers on slow links catch up at about 70 MB/s, or at under 3.
- Reconnecting with only a session writes to etcd, which may be full.

## Tables

- A table's rows [wait for the next resolved timestamp](cost-of-typed-rows.md#what-is-left) of the definitions.
- An added table shows no scan until a consumer connects.

## Exports and imports

- `GET /v1/export` without `?after=` can be refused for memory.
- An import must end within ten minutes. 30,000 subscriptions take 27 s; 100,000 were not run.
- A false alarm of an etcd restore would refill every copy. Two were found and fixed, both with two clusters on one store.

## Kafka and webhooks

- Seen: of 16 simultaneous deletes or moves of sinks with the same keys at one receiver, some are refused and must be repeated. No copy was wrong.
- Seen: with 300 sinks at one receiver and frequent updates, a puller takes up to 0.2 more cores, perhaps in `Voided`.
- Seen once, on starved cores: history seed 96136 broke `genuine` for a Kafka clear's delete. A restore of etcd had cut that clear short, and the run ended before the rescan that follows a restore, with no watermark since. So the delete was probably sound, but its key was not seen to come again.
- Repeating the `create` of a pair that already overlaps looks as if it would be refused.
- Debezium's records, like Parquet's, have no mark for a previous value that was omitted.
- Seen: a webhook with `batch-bytes=64KiB` fell behind at less than its receiver could take.
- An upgraded sink with `schemas=true` that was once sought now counts as having skipped rows, and may read its whole topic.
- A webhook that was quick, and slows to three quarters of its timeout without ever missing it, keeps the size of batch that it had.

## PostgreSQL and files

- Seen once: a table of two parts read as whole while it still had keys that had been removed. [A fault that fits](bugs/removed-keys-still-come.md) was mended, but the run never repeated.
- Seen once: a bucket that failed now and then was left with a `.fairfeed-check-*` file.
- File sinks reserve their numbers in etcd. That was not tried at its quota, or with hundreds of parts.
- An imported PostgreSQL sink cannot be taken over while PD is down.
- An incremental backup that is laid over a resumed folder was not tried.
- Seen once: with two sinks on a disk of 16 MiB, a rescanned table fell 113 s behind.
- A seek or a change of parts in mid-upgrade may stop a table's sink falsely.
- What `9d9df55` acknowledged cannot reveal a restore to mid-snapshot until the first new flush.
- In an upgrade, an old puller that mends a key which was left out may leave the table's watermark null.

## Around the fixes since `f4bab5e9`

These come from the fixes' authors and from independent model-run tests. Each is by reading, unless it says that it was seen. Those that could lose or leak data come first in each list.

Restores, imports and holds:

- Seen: with 200 streams of tables on overloaded pullers of 128 MiB, many stalled and one puller reached 161 MiB. Once, streams waited 25 s on `not_leader` with no fault.
- Seen once: a puller was gone during an online schema change, and its log was lost. A replay, reruns and the race detector showed nothing.
- `tables.TestNarrowedCopiesAreRightAtEveryWatermarkThroughRandomDDL` fails with `-seed 5`, since its model does not know the stop at a staging table.
- An export that is taken while PD is slow, after an earlier unsafe recovery, may fail its import falsely.
- Seen: an unacknowledged change of rules counts as a clear of every table. So a seek or a change of parts then scans them all, or is refused if the subscription began with no snapshot and has had a rescan.
- A PD that elects more often than every 75 s keeps a dead cluster listed, since each election renews etcd's leases. That only delays a claim.

Sinks:

- Seen once: a file sink's late uploads stay unlisted.
- Seen: 150 `CREATE TABLE`s took a replica 7.7 s, against 2.1 s on `f4bab5e9`. That was one run each, on busy cores, and with the [trace views](bugs/restore-and-seek-leave-dropped-table.md) that have since been undone.
- The name of a partial index's condition was not checked against TiDB.

Stalls and tests:

- Seen once, among 1,560 DDLs of a table of 900 columns: a puller of 128 MiB reached 133.
- Seen in history seed 10002: a status blamed a subscription's rate limit while its stream waited for a full puller. For legs that are refused it says only that the stream has yet to reach some pullers, though heartbeats name the memory.
- Seen once: in `scan-stalls-quiet-shards.yaml` the plain stream [fell 14 s behind](bugs/pullers-fail-in-scan.md#a-run-that-failed-beside-the-fix), beginning before the scan.
- **Seen once:** a `consume --until now` of a subscription with `--where` had not ended after 90 s, on `a3d55bde` and a busy machine. No log was kept. The same steps have since passed 285 runs on busy cores, each on a new cluster, and 48 with DDLs, so the cause is unknown.
- Seen: each DDL that needs a scan cost about 1 s of a catch-up, so 40 took 46 s and not 6. With rows of 3 MB and a disk of 64 MiB, one stream was still catching up 100 s after the faults.
- With a change of rules pending, a stream waits for the definitions before `Opened`, with no heartbeat. The released API promises that `Opened` comes first, so none was added. A retry now goes on where the last try was.
- Seen once, at a load of 200: the SQL front could not commit for two minutes at its start, with an empty error, which is how its client reports a timeout at PD.
- Seen once, at a load of 450: five tests of file sinks gave up after two minutes, one with no acknowledgement while it said `delivering`. A stalled disk is likely, and not shown. They now print their sinks' stacks.
- Seen once, at a load of 140: in `TestRowsFromBeforeTheTopicGoThroughFailuresAndACrash` the SQL front's MySQL dropped the test's connection, after the sink had caught up. Its log was not kept, and five other runs passed.
- Seen once: `TestARowThatNoStreamCanCarryStopsTheSink` failed with a reset connection, and then passed ten runs.
- Seen twice, beside hundreds of shell scripts: a test's process got a signal that its test had not sent. Process ids wrapped every 95 s, and those scripts signal ids that have ended, so they are the likely senders.
- Seen once: in `TestConformance` a `create` printed "context canceled" within a second, though it had been accepted. A signal to the command would look so, and no shared context was found on that path. Scripts that signal stale ids were running, and at least six later runs passed.

Widening in MySQL and MariaDB:

- A virtual `ascii` or `utf8` column over a `utf8mb4` one has a `?` for what it lacks. A TiDB whose checks are switched off may show the text. Neither its rows nor its definitions say which it does, so only a real TiDB can settle this.

## Seen, and tried again

These could have lost or spoilt data. No try showed that, which does not rule them out.

| Seen | The try | What it found |
|---|---|---|
| Once: a gateway's consumer lacked rows at a checker's final comparison, under a fresh watermark. The log is lost, and it may have been the checker's view of the editions | History seeds 201 to 208, with `gateway,http,rolling,edits,flapping,tables`: 1.2 million rows under 1,665 faults. Then seeds 300 to 303, with `gateway,rolling,pessimistic,pipelined` and a loss of etcd among others | No row was missing |
| Once: a rolling snapshot's row came after its key's later changes. [A fault that fits](catch-up.md) was mended | The same runs, whose `rolling` and `flapping` crash consumers in mid-scan and behind the log | Every key was in order |
| Twice: the writers' record and the stand-in's differed by a row. One was probably an uncleared lock on a key that nobody followed | The same runs, in which each snapshot is compared with the writers' record | None differed. Keys that nobody follows are not compared there |
| Once: history seed 77008 broke `delivered`, on a build with the race detector and a tiny overlay | That seed with the race detector and the default extras. The overlay and its extras were not recorded | **It broke `delivered` again,** for 45 parts, on four cores that three other clusters shared. No other promise broke, and no race was reported. Heartbeats said "scan slots" 8,674 times, so this is [the want of slots](bugs/small-pullers-slow-snapshots.md) on a starved machine. Without the detector it passed, and was fresh after 51 s |
| Once: a table rolled back for over two minutes, around a rescan inside a large debt. Nothing was lost | Only read again | [A fault that fits](bugs/split-batch-passes-rescan.md) was mended. With `Options.Gateway`, which no sink uses, the client knows only of the rescans before it subscribed |
| Once each: history seed 44011 [lacked a row after a move](checks-reviewed.md#later-changes), and a table of two parts read as whole with keys that had been removed | That seed once more, with `gateway,http,rolling,edits,flapping,tables,sinks`: 151,348 rows under 206 faults, and 16 epochs of sinks | No row was missing, left over or out of order. It broke only `errors`, since three of its requests were refused for tables that look like copies of withheld ones |

## Ruled out

- A seek to before the rules that is refused late was thought to [narrow a whole table](bugs/seek-before-rules-narrows-whole-table.md), since it had taught the lineage. By reading, a seek now stores its list only with itself, and a replay changes nothing that the list already answers for.
- If a change comes when only some parts of a file sink have begun a sought snapshot, no epoch has every part's `clears_all`. The readers then give the right rows from the older files too, and say so in `first_needed`, as a case in `files/coverage_test.go` shows. Deleting those anyway makes them fail, and a further seek mends that. The manual said to delete all from before the seek, and now says to go by `first_needed`.
- An old puller in mid-upgrade was thought to ignore how a new Debezium sink's topic has its keys, or to write deletes with no epoch. Release `5f0f7990` does neither, and no earlier one can run beside this one.
- Plain streams across two pullers were seen to flow on after the peer token had lost its grant. That shows again, and is no leak. Each of two pullers was given a peer token that the other lacked. The far one's `delivered_bytes_total` then stood at 480,280 through ten more rows of 60 KB, and the near one's rose by all ten. So the legs had ended, and the consumer's own puller had taken their keys over, as from any puller that is away.
  The consumer's token was still good. `TestNoRowOutlivesARevokedToken` revokes that one, under a peek, a Go consumer, plain gRPC, HTTP and a gateway.
- `consume --ack -n` in a rolling snapshot was seen to leave a count of rows that was 0.6% too high. A run that ends within a page gets that page again, and both times count. With `-n 701`, eight runs printed 5,436 rows for 3,000, the status counted nearly as many, and none was missing. So the count is of rows sent, and the snapshot is right.
- A Kafka clear was twice seen to write no tombstone for one key. kfake leaves the aborted transactions out of an answer that is full. With the sink's limit on an answer lowered to 1 MiB, `TestAClearDeletesTheKeysWhoseDeletesWereAborted` left 9 keys of 2,000 on kfake, and none on Apache's broker. With the usual limit it leaves none on either.
- A Kafka sink with no snapshot that was created again with fewer tables was seen to delete the others' rows from before the topic. A sink [no longer deletes such rows](only-what-it-wrote.md), and stops there. Those that it has written still go, as after `--remove-table`.
- A change of a `*.*` subscription across many wide DDLs once took 15.1 s, which was thought to be near its timeout. The command gives a change two minutes more than the usual 15 s. Across 678 DDLs of a table of 900 columns, two changes took 0.6 and 1.2 s, and one after a restart 4.9 s.
- A piece waits for its consumer with a message in hand. By reading, that holds only its own stream's turn to send pages, and the message's memory. The port ends a call that sits on memory which another wants, as `memory.TestACallThatSitsOnItsClaimIsEndedOnlyWhenAnotherWaits` and `TestSlowReadersHoldUpNoQuickOne` show.
- A leg that sends through a frozen proxy's dictionary ignores its own context. By reading, it waits only until the server drops the silent connection, which takes at most 8.5 s, and only that proxy's legs wait behind it. A failed send ends the dictionary, and the leg then sends those changes itself. So it costs memory for a few seconds, and no row.
- A proxied consumer that pauses does not claim the log, so its changes leave a full disk first. The log is only a cache: what it lacks is read again from the store, under the subscription's GC hold. That costs time.
- `consume --ack` acknowledges what a pipe's reader has read and not handled. A pipe has no way back, so no writer can know more. The promise is stated so, and a file or a client library gives the stronger one.
- `consume --ack` leaves the first `Clear` out of a new file. That file is a whole copy by itself. [Printing it always](bugs/consume-hides-clear-after-total-loss.md) was tried, and broke scripts that parse a first snapshot.
- Redis with `del=` keeps a stale entry if a program reads a row before its change and caches it after the delete. The sink has done all that it promises by then, and never sees that write. A second, later delete would only move the race. It takes an expiry, or `set=`, where the sink writes the entries itself.
- A copy that finds its tables by name, and has not said so, is wrong if it resumes before a rename. The stream has all that a copy by id needs, and the manual tells any other to give `--copy-by-name`. [Making that the default](bugs/copy-by-name-resumes-behind-itself.md) was built, and reloaded every replica's table at each rename.

## Never tested

- Real TiKV, and Kafka Connect.
- A live backup that spans two folders of markers, and a bucket that is restored or replicated out of order.
- PgBouncer, and managed PostgreSQL servers, which may withhold `pg_control_system()`.
- The unit under systemd itself.
- Iceberg's compaction for hours, or on a distant bucket.
- The history check lets a peek open in any later import's edition, without asking that the import was outdated or had begun.
- In the history check, a former owner of a sink that wakes after its destination was restored.

## From the tests of the first fixes after `5f0f7990`

- Seen once: creating a table's topic again restarted a Kafka sink with `UNKNOWN_TOPIC_OR_PARTITION`.
- Seen: pullers of 128 MiB peaked at 172 with rows of up to 1 MiB.
- By reading: `memory.Reset` ends the other streams of its connection.
- Not tried: Kafka's ends across an export and an import, Iceberg's faults at a REST catalog since its fixes, OpenSearch of several nodes, and unclean elections.

## From the tests of logs that follow slices, and of archives' moves

- Seen once, under heavy load: a join with 300,000 ranges read a slice from the store.
- Not tried: an ingest, a range delete or an unsafe recovery while a log is borrowed. No test has a reader leave a lender that is slow but alive.
- Seen: an archive's moves leave empty `_archived_` indexes in OpenSearch.
- Seen on busy cores, in seeds 79210 and 79213 of `slow/campaign.yaml`: 25 s after a puller's packet loss or thin flows had ended, newcomers still waited for "spare capacity" on its link. By reading, the link's controller lingers at a capacity that it measured during the fault.

## Remedies that fall short

All three were seen, and none has a test.

- A topic with `ddl=true` that has lost a DDL's message stops, and asks for new topics. A seek with a snapshot is still accepted there, after which a new reader fails at the unknown column. The remedy that the stop names was not run.
- After a restore of etcd, `resume --claim` takes a sink back to the destination that it had left. The status says so first. A file sink cannot then return to its later folder.
- If a second cluster has inherited a folder with `create --claim`, `resume --claim` in the first holds the second and stops itself. Claiming again in the second mends that.
