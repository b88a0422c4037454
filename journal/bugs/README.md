# Bugs

One page for each bug: who found it, how it showed, its cause, its fix and its test. An open one says what was tried, and what is left to try.
It has a test that is expected to fail, marked with `testtool.KnownIssue`, or else names its scenario and says why. [Leads](../leads.md) has what is only suspected, and [what broke](../what-broke.md) the earlier bugs.

## Open

### Following the store

- [Range deletes and ingests that TiDB does not announce in time pass under watermarks](writes-that-no-feed-carries.md)

### Lag and the scan cap

- [Pullers that fail during a scan take lag past 5 s](pullers-fail-in-scan.md)
- [After a zone is lost in a large scan, streams recover slowly and the scan is late](slow-recovery-from-lost-zone.md)
- [After random faults, streams can take over 30 s to be fresh](slow-recovery-after-random-faults.md)
- [With 64 MiB and two slots a node, snapshots waited for minutes](small-pullers-slow-snapshots.md)
- [With faults on nearly full links and little CPU, streams never catch up](streams-never-catch-up-on-full-links.md)
- [Five times Larkspur lags 11 to 46 s with a puller lost](lag-at-five-times-larkspur.md)
- [Wide rows on a hot range can still go over a cliff](hot-range-goes-over-a-cliff.md) (partly fixed)
- [A puller that limps in a burst can take lag past 5 s](limp-in-a-burst-lags.md) (partly fixed)
- [Two million shards on 16 cores lag up to 7 s when a lost puller returns](two-million-shards-lag.md)
- [A brief lag on nearly full links](brief-lag-on-tight-links.md)
- [If a puller dies while the others cannot reach placement, its streams wait for placement](heirs-wait-for-placement.md)
- [An open transaction holds its shards' watermark for as long as it lasts](open-transaction-holds-watermark.md)
- [A silent rollback held a watermark without end](silent-rollback-holds-watermark.md) (partly fixed)
- [Keys that begin with `r` and are written without pause lag with the size of their shard](busy-r-keys-lag-with-shard-size.md)
- [A heavy stream that the puller merges is the first to fall behind](merged-stream-starves-first.md)
- [When the feed itself does not fit, quiet subscriptions lag unless they are `high`](full-feed-delays-every-priority.md) (partly fixed)
- [With close to 100,000 consumers on one puller, lag reaches tens of seconds](a-pause-reconnects-100000-consumers.md)
- [Without etcd rows stop after a minute, and a successor can wait a minute for a silent puller](leases-wait-without-etcd.md) (partly fixed)
- [A burst that begins behind a backlog can fill a node's memory for feeds](burst-behind-a-backlog.md)
- [The scan cap can be passed while a puller is frozen or cut off](scan-cap-passed-beside-silent-puller.md)
- [A new scan makes standing subscriptions late where pullers lack CPU](scan-stalls-quiet-shards.md) (partly fixed)
- [Three pullers are slow to start and to scan at three times Larkspur](threefold-never-starts.md)
- [A puller that is starved of CPU, or loses packets, takes lag past 5 s](slow-puller-keeps-its-keys.md)
- [Among a million tables, streams can stall for over 5 s](create-stalls-on-a-million-tables.md)

### Streams that hold up others

- [A newcomer to tables is not live in time after every log is lost](newcomer-is-late-after-every-log-is-lost.md)
- [A consumer that keeps restarting, and owes far more than the disk holds, never catches up](restarting-consumer-outgrows-the-disk.md) (partly fixed)
- [A dropped table's last changes come from the store after a drain](dropped-tables-log-is-not-copied.md)
- [A debt of tables that outgrew the disk was read again for each DDL](table-debt-is-read-again-for-each-ddl.md) (partly fixed)

### Memory

- [Rows that are large for its limit take a puller past it](large-rows-pass-small-memory-limit.md) (partly fixed)

### Exports, imports and etcd

- [The loss or restore of etcd goes unnoticed if every witness goes with it](etcd-lost-with-every-witness.md)

### Consumers, takeovers and gateways

- [A tool's second leftover, once renamed and admitted, is sent without its original's rules](renamed-leftover-loses-its-rules.md)
- [A few histories in a million fail the model of withholding](rare-histories-of-withholding.md)
- [An online schema change of a table with a name of over 59 characters stops a stream that withholds](cut-names-stop-a-tool.md)
- [After two swaps behind a stop, the answer counts only from the command](second-swap-voids-the-answer.md)
- [A worker that reads over HTTP and is frozen keeps its part from the spares](frozen-http-worker-keeps-its-part.md) (partly fixed)
- [Each restart of a puller began a successor's wait again](restarts-prolong-takeover.md) (partly fixed)

### Kafka and OpenSearch

- [A column that needs another mapping stops an OpenSearch sink](new-column-type-stops-opensearch.md)
- [A Kafka clear starts over in each process with an empty disk](clear-starts-over-on-an-empty-disk.md) (partly fixed)

### PostgreSQL, files and their readers

- [A table that was rotated while it was left out has its kept rows replaced](rotation-while-left-out-overwrites.md)
- [After a loss of etcd, the files that a crash left unlisted stay for good](unlisted-files-outlast-lost-etcd.md)
- [After etcd is lost and a place restored, a late marker holds the sink until it is deleted](late-marker-waits-after-lost-etcd.md)

### Statuses

- [A status can miss a cause, or name its neighbour](statuses-miss-a-cause.md)

## Fixed

### Following the store

- [A gap of one key was forgotten, and its change lost](forgotten-key-gap-loses-a-row.md)
- [An upgrade took a shard that was never split for a loss](upgrade-invents-a-loss.md)
- [A full file system lost changes, and gave rows that were never committed](full-disk-loses-changes.md)
- [A stale page from a new leader could miss a commit](stale-page-from-a-leader-misses-commits.md)
- [A shard that was lost before its split was recorded went unnoticed](shard-lost-before-it-is-recorded.md)
- [A table's shard that was lost while no puller ran went unnoticed](restart-forgets-split-tables.md)
- [A quiet node seemed lost, and its slow pages never ended](quiet-node-seems-lost.md)
- [A reader that paused for seconds lost its feed](paused-reader-loses-its-feed.md)
- [Releases of TiKV whose feed can crash them were followed](crashing-releases-were-followed.md)
- [Three slow pullers filled a node's quota](slow-pullers-fill-the-quota.md)
- [Under API v2, a snapshot could not pass a boundary that is not an encoded key](api-v2-refuses-page-at-odd-boundary.md)
- [Ending a read of history could end other registrations](first-catch-up-ends-others.md)
- [Hibernating shards of a dead node stayed leaderless](hibernating-shards-stay-leaderless.md)
- [A flashback was taken for a missing shard](flashback-taken-for-missing-shard.md)
- [Previous values could be stale in pessimistic transactions](stale-previous-value.md)
- [A page that shared locks had filled passed for the last](shared-locks-fill-a-page.md)
- [A snapshot read rows from another store's node](another-stores-node.md)
- [Long transactions that roll back still delayed other shards' subscriptions](rolled-back-transactions-hold-other-shards.md)
- [When one recovery replaced several shards, a merge still hid some of them](several-lost-shards-hidden-by-merge.md)
- [A poll or a read of history that the node lost was awaited for up to eight minutes](lost-catch-up-after-refusals.md)
- [A transaction with 4,096 locks on `r` keys still stopped its shard's other changes](many-locks-stop-polled-shard.md)
- [A dead client's lock was never cleared while a loader's locks kept being shed](dead-lock-hides-behind-shed-ones.md)
- [After a delete and a create, an unsafe recovery went unnoticed again](split-record-not-relearned.md)
- [A merge or split soon after an unsafe recovery hid the loss](lost-shard-hidden-by-merge.md)
- [Transactions that work for a while before they commit delay other shards' subscriptions](old-transactions-hold-other-shards.md)
- [An open transaction on an `r` key still stops its shard's changes, once 40 MB have been written since](long-lock-stops-polled-shard-again.md)
- [A busy node's refusal was taken to mean that the store has no keyspaces](busy-node-decides-api-version.md)
- [A dead client's locks stayed while the store's clock stood still](dead-lock-stays-while-clock-stands.md)
- [A dead client's locks on `r` keys were cleared one transaction a second](dead-locks-on-r-keys-go-one-a-second.md)
- [A hand-over never completed while a transaction was open on an `r` key](hand-over-waits-for-lock-on-r-key.md)
- [A stream stayed at an owner that was cut off from its node, if the heir had lost another](heir-that-lost-another-node-is-not-used.md)
- [A node that was lost during a recovery froze the watermark for good](long-catch-up-waits-for-dead-node.md)
- [After a restart, one open transaction stopped all changes of its slice](open-transaction-stops-other-shards.md)
- [One open transaction on an `r` key stopped all changes of its shard's `r` keys](open-transaction-stops-polled-shard.md)
- [A transaction in another subscription's shard took the watermarks out of a catch-up](other-transaction-takes-watermarks-from-catch-up.md)
- [Large transactions that overlapped froze their shard](overlapping-large-transactions-freeze-watermark.md)
- [After an outage of placement, polled keys slept for as long again](poll-sleeps-after-placement-outage.md)
- [A large delete each second froze its shard for as long as they came](repeated-large-purge-freezes-shard.md)
- [A snapshot kept asking a node with hung reads, long after its leaders had moved](snapshot-keeps-asking-hung-node.md)
- [A snapshot could not read the shard before a boundary that is not an encoded key](snapshot-stuck-at-odd-boundary.md)
- [A snapshot never finished if the nodes compressed their replies](snapshot-stuck-on-compressing-nodes.md)
- [With TLS, one failed call ended the clearing of locks for good](tls-locks-never-cleared.md)
- [A snapshot could fail for a row that was not too large](too-large-names-innocent-key.md)
- [An unsafe recovery went unnoticed if no puller was following its shards](unsafe-recovery-unnoticed.md)
- [Dead locks were never cleared in a shard whose peer had left its node and returned](returned-peer-keeps-dead-locks.md)
- [An open transaction still stopped its polled shard, if its locks were slow to scan](slow-lock-scan-stops-polled-shard.md)
- [A lost poll was awaited for a minute on a node that had only polled shards](lost-poll-waits-a-minute.md)
- [After a restart, an open transaction stopped all other changes of its own shard](restart-stops-held-shards-changes.md)
- [A long transaction that followed another in its shard was never pushed](second-transaction-is-never-pushed.md)
- [One transaction that could not be pushed stopped the other held shards too](unpushable-transaction-stops-other-shard.md)
- [One large commit beside an open transaction stopped a polled shard's changes](large-commit-stops-held-polled-shard.md)
- [A shard on an unreachable node kept another shard's transaction from being pushed](absent-node-keeps-held-shard-unpushed.md)
- [Another subscription's many ranges hide an emptied shard](many-ranges-hide-lost-shard.md)
- [Under API v2, a dead client's lock was never cleared](api-v2-dead-locks-never-cleared.md)
- [Under API v2, a snapshot of metadata and tables never began](api-v2-snapshot-spans-m-and-t.md)
- [An abandoned request for a timestamp answered another](abandoned-timestamp-request-answers-another.md)

### Lag and the scan cap

- [Runs of history put jobs that share their reads out of step](runs-spoil-shared-history.md)
- [A hot shard's catch-up stalled its puller, and ended other streams](long-catch-up-ends-other-streams.md)
- [A slow disk cost every slice its log](slow-disk-costs-every-slice-its-log.md)
- [A device that was behind held up the log's new changes](slow-device-holds-up-the-log.md)
- [Second copies took the CPU that a rolling snapshot's changes needed](second-copies-starve-a-rolling-snapshot.md)
- [An established stream that was behind starved among newcomers](late-stream-starves-among-newcomers.md)
- [A recut made busy pullers register shards that were not their work](recut-registers-what-it-should-shed.md)
- [A short limp cost the cluster a puller, and its second copies, for minutes](short-limp-costs-minutes.md)
- [A refill that outgrew the disk was thrown away](full-refill-is-read-again.md)
- [A moment of slowness threw a nearly finished refill away](a-moment-of-slowness-ends-a-refill.md)
- [A saturated puller's window of registrations broke the scan cap](saturated-window-breaks-the-cap.md)
- [Behind a huge transaction, a shard's history was read again at once](history-read-again-behind-huge-transaction.md)
- [A sudden burst that slowed every puller could fill a node's memory for feeds](burst-fills-the-nodes-quota.md)
- [Pullers that a burst had put behind stayed behind](burst-never-recovers.md)
- [A cold start was slow, or did not end, where live changes nearly filled the pullers](start-on-nearly-full-pullers.md)
- [700 MB/s of wide rows on a hot range never ended a cold start](hot-range-never-starts.md)
- [Once its processors were full, a cluster with many consumers never recovered](overloaded-cluster-never-recovers.md)
- [A scan that a DDL brought was overdue at once](ddl-scan-is-overdue-at-once.md)
- [Lag goes on rising after a short outage of placement](placement-outage-lag.md)
- [Pages behind a window of registrations pass the scan cap](catch-ups-of-wide-rows.md)
- [A graceful restart of the storage nodes takes lag past 5 s](store-upgrade.md)
- [A plain consumer is sent away when its own link is what is full](sent-away-from-its-own-full-link.md)
- [Registering second copies overloaded their puller](second-copies-register-unpaced.md)
- [A late consumer's probes listed every shard of a second copy](probes-list-every-shard.md)

### The cluster

- [A puller could take a minute to exit after SIGTERM, or never exit](stop-has-no-bound.md)
- [A late puller drained without handing over its log](late-puller-drained-without-its-log.md)
- [After a few rolling restarts, drains stopped copying the log](restarts-used-up-annexes.md)
- [A move or a drain threw the slice's log away](moves-threw-the-log-away.md)
- [A replacement that joined before the dead puller's lease had lapsed did not get its slices](early-replacement-gets-no-seat.md)
- [A puller that had limped never got work again](recovered-puller-never-gets-work.md)
- [One consumer's thin link took healthy pullers' keys](thin-consumer-link-empties-pullers.md)
- [A slow consumer held up the relief of a slow puller](slow-consumer-holds-up-relief.md)
- [After a cut had healed, sound pullers were called slow and lost their keys](healed-cut-condemns-sound-pullers.md)
- [With zones, the one puller that a stream could reach never stood in](near-puller-never-stands-in.md)
- [A slow etcd took lag to 44 s](slow-etcd-stops-streams.md)
- [Sinks went to processes that could not run them](sinks-ignore-their-runners-health.md)
- [Replacing the members of `--etcd` stopped every stream](etcd-members-replaced.md)
- [A hand-over never completes while a transaction is open that locked its key late](hand-over-waits-for-late-lock.md)
- [A stream tried a dead puller for ever after a change in place](change-while-owner-is-lost.md)
- [A crash during a rolling restart stopped streams for 30 s](crash-in-rolling-restart-has-no-substitute.md)
- [A puller that was refused for a duplicate address stopped the running one's sinks for good](refused-twin-unlists-sink-runner.md)
- [Two sink processes with one address kept fencing each other](sink-processes-share-an-address.md)
- [The systemd unit did not restart a puller that had crashed](unit-never-restarts-after-a-crash.md)
- [A puller whose record has lapsed takes itself for an earlier release](lapsed-puller-calls-itself-old.md)
- [A Latin-1 byte in a sink's URI kills the puller](uri-kills-the-puller.md)
- [A sink lost its pullers when all got new addresses](sink-process-loses-replaced-pullers.md)
- [A panic in one request or stream ends the whole puller](a-panic-ends-the-puller.md)
- [A process that cannot run a sink still gets its parts at times](unfit-process-still-gets-parts.md)

### Streams that hold up others

- [A stream that filled the shared disk could make a small one fail](full-disk-fails-the-smaller-sorter.md)
- [A `high` shard's recovery waited for as long as a burst on others](high-recovery-waits-behind-a-full-feed.md)
- [A change to or from `high` stalled every reader of those shards, or did nothing](high-subscription-stalls-all-others.md)
- [A replay waited for hours behind another's snapshot](replay-starves-behind-snapshot.md)
- [Each read of a replay waited four minutes anew](restarts-starve-a-low-replay.md)
- [Idle streams of tables delayed every stream's rows](idle-streams-delay-all-rows.md)
- [A consumer on a slow link is ended again and again while quick ones keep memory short](slow-link-starves-beside-quick-readers.md)
- [Streams that waited for a full puller kept each other out for ever](waiting-streams-keep-each-other-out.md)
- [One subscription's expired position gave healthy streams `UNAVAILABLE`](expired-position-fails-other-streams.md)
- [A slow peek never got past a large row while memory was short](slow-peek-never-passes-large-row.md)
- [Under API v2, a consumer that owed far more of one key than the disk holds never caught up](hot-key-outgrows-the-disk.md)
- [One open transaction stopped a busy rolling snapshot of other shards](open-transaction-stops-portions.md)
- [A rolling snapshot of busy keys hardly moved on a small puller](busy-rolling-snapshot-never-ends.md)
- [Streams that were closed in mid-flow leaked the budget for sends](closed-streams-leak-send-budget.md)
- [A data directory that hung stopped every late consumer, and the exit](hung-data-disk-stops-consumers.md)
- [Pausing one snapshot froze every other, and a standing watermark](paused-snapshot-blocks-all.md)
- [Relayed rows waited for memory that they did not need](relays-wait-for-read-memory.md)
- [Thirty rolling snapshots deadlocked, with no fault](rolling-snapshots-deadlock.md)
- [A higher scan rate did not reach the legs that were waiting](scan-rate-lifted-late.md)
- [One consumer that stopped reading kept the log's disk to itself](stalled-reader-keeps-disk-turn.md)
- [Consumers that stopped reading at one puller froze subscriptions at another](stalled-readers-block-other-pullers-sends.md)
- [A consumer whose runs were over 30 s apart never gained on a debt that outgrew the disk](restarts-far-apart-never-gain.md)
- [A plain consumer that owed large rows never got past them](pieces-in-step-hold-memory.md)
- [A consumer that stopped reading kept the memory of all reads](stopped-reader-holds-read-memory.md)
- [A few slow consumers of large rows made a healthy subscription fall ever further behind](slow-readers-of-large-rows-starve-others.md)
- [Slow consumers that had earned patience made a healthy subscription fall ever further behind](earned-patience-starves-others.md)
- [Steady readers of small rows kept another subscription's large row waiting for ever](large-row-starved-by-overdraft.md)
- [A fast consumer that was closed once waited in line with the slow ones](one-pause-starves-fast-consumer.md)
- [Late consumers of large rows, on narrow links, make a healthy subscription fall behind](slow-links-starve-others.md)
- [Consumers that had kept up fall behind once they count as slow](slow-share-starves-current-consumers.md)
- [A stream waited over two minutes for a small puller's memory](stream-waited-for-memory.md)
- [A Go consumer on a slow link never got a large row](go-consumer-on-slow-link-gets-no-row.md)
- [One subscription's changes stalled all acknowledgements](change-of-parts-stalls-all-acks.md)
- [Raw keys waited for definitions in a store without TiDB](raw-keys-wait-for-shard-of-m.md)
- [A quiet log kept the disk from a transaction](full-log-starves-a-transaction.md)
- [Consumers that connected together stalled every stream of tables](connecting-consumers-stall-all-tables.md)
- [A consumer that owed large rows across a DDL never got past it](large-rows-across-a-ddl-evict-the-stream.md)
- [A paused snapshot slowed the others](paused-urgent-snapshot-slows-others.md)
- [A consumer that returned across a DDL got only heartbeats](stream-deadlocks-before-a-ddl.md)

### Memory

- [A slow reader's long turn ended between two of its writes](long-turn-ends-between-writes.md)
- [The program's own pages took a puller past 128 MiB](small-rows-pass-128-mib.md)
- [Transactions that are large for its limit take a puller past it](large-transactions-pass-small-memory.md)
- [When definitions filled their share, a healthy stream was refused](full-definitions-end-healthy-stream.md)
- [Definitions that filled their share took a puller of 128 MiB past it](definitions-pass-small-memory.md)
- [Definitions were under no budget](definitions-have-no-budget.md)
- [One delete across many nodes took a puller to nearly three times its limit](each-node-takes-its-own-buffer.md)
- [Every node's stream kept a large message, which no budget counted](each-node-keeps-a-large-message.md)
- [Reads of history held messages that no budget counted](history-reads-hold-uncounted-messages.md)
- [A large delete that landed during a poll still broke the memory limit](large-delete-in-a-catch-up.md)
- [While a consumer was away, the log's index grew past the memory limit](log-index-outgrows-memory.md)
- [A compressed message stopped counting before it was read](compressed-messages-not-counted.md)
- [The Go client's streams were never rationed](go-client-streams-pass-memory-limit.md)
- [One small delete of large rows took a puller to twice its memory limit](large-delete-breaks-memory-limit.md)
- [Large requests were not counted beside a small call, or when compressed](large-requests-pass-memory-limit.md)
- [One large row was copied for every consumer at once](large-row-times-plain-consumers.md)
- [A puller loaded subscriptions that were too large for it](ranges-pass-smaller-pullers-limit.md)
- [A sink's parts take more memory than is set aside for them](sink-parts-pass-their-memory.md)
- [Limits under 128 MiB were accepted and not kept](small-memory-limit-not-kept.md)
- [The project's own test of the memory limit now and then passed it](stalled-readers-pass-memory-limit.md)
- [Reading a compressed topic back took a puller to over twice its memory limit](sweep-passes-memory-limit.md)
- [A plain consumer that took a second over each large row never caught up](steady-reader-evicted-for-its-own-claims.md)
- [Regular expressions within the limits took gigabytes](rules-compile-to-any-size.md)
- [A long `--where` over many tables filled the memory](where-list-is-copied-for-each-table.md)
- [DDLs that waited for a consumer passed the memory limit](ddl-backlog-passes-memory-limit.md)
- [Many tables in many parts passed the memory limit](many-tables-pass-memory-limit.md)

### GC holds

- [A stream of tables got `OUT_OF_RANGE` though its position was held](selection-outlives-its-history.md)
- [History above the safepoint was refused as gone](hold-below-the-lowest.md)
- [A new subscription's history was held for 10 minutes, where `create` said 24 hours](hold-lapses-after-quick-stop.md)
- [One puller's partition from placement ended everyone's hold](keeper-cut-from-placement.md)
- [Consumers that came back together did not renew the hold](return-does-not-renew-hold.md)
- [A run of changes held history for ever](change-holds-history-for-ever.md)
- [`resume` did not renew the hold of a subscription that was not paused](resume-does-not-renew-hold.md)
- [A held subscription lost its history while its cluster was stopped](stopped-cluster-loses-held-history.md)
- [An update can slow an exact snapshot until it outlasts its hold](lowered-rate-outlasts-hold.md)

### What a copy is owed

- [After the last condition was removed, a consumer that lagged missed deletes](removed-condition-loses-deletes.md)
- [A table that had left the rules and come back was admitted with no rows](strayed-table-is-admitted-empty.md)
- [A list of columns was accepted, and then stopped a stream at an earlier primary key](list-of-columns-stops-at-earlier-key.md)
- [Ordinary DDL of a table with a tool's name stopped a subscription that withholds](tools-names-stop-ordinary-ddl.md)
- [A rename in a database that is not followed stops a stream](unfollowed-rename-stops-stream.md)
- [A seek over lost history dropped a renamed table with no question](seek-passes-collected-rename.md)
- [A copy that goes by names is wrong if it resumes before a rename that it has applied](copy-by-name-resumes-behind-itself.md)
- [Raw keys that are spelt like the rows of no table are left out](raw-keys-of-no-table-vanish.md)
- [A replay to before a snapshot brought back rows that a range delete had taken](replay-brings-back-deleted-range.md)
- [A table that a restore renamed into the rules came without its rows](ingested-rename-brings-no-rows.md)
- [A narrowed subscription could not seek past more DDLs than fit in memory](advised-seek-is-refused.md)
- [A consumer that was away for a change of rules and many DDLs got no stream](changed-rules-never-catch-up.md)
- [A change of parts sent old rows to a subscription that had asked for none](more-parts-replay-rows.md)
- [A rebuilt copy that several parts share keeps keys that are not followed](shared-copy-keeps-unfollowed-keys.md)
- [Rows that a sink had left in a topic or a receiver escaped the next clear](left-rows-escape-clear.md)
- [A replay to before a bulk import brings the older rows back](replay-undoes-bulk-import.md)
- [Keys could still be sent after their removal had returned](removed-keys-still-come.md)
- [A seek after the hold had expired dropped an added table's snapshot](seek-after-expiry-drops-added-table.md)
- [After a change of parts, new rules or a rescan made batches apply changes twice](add-table-repeats-batches.md)
- [Batches that resumed from an acknowledgement left out changes that their copy had lost](acknowledged-batches-forget-undone-changes.md)
- [A webhook's change of address dropped the rows that it was owed](address-change-drops-owed-rows.md)
- [A move with `--changes-only` dropped the rest of a snapshot](changes-only-move-drops-snapshot.md)
- [A sink that was deleted and created again left deleted rows at its destination](created-again-keeps-deleted-rows.md)
- [A change of parts repeated a clear whose rows did not come again](division-repeats-a-clear.md)
- [A seek or move with no snapshot cleared a loss of data, and mended nothing](move-clears-a-loss.md)
- [A replay made a sink forget that it had had a snapshot](move-forgets-the-snapshot.md)
- [A move began at a position from the puller's cache](move-starts-from-cached-position.md)
- [A move replayed the rows that a rescan was meant to take away](move-undoes-a-rescan.md)
- [A position was taken although an import had undone its change of parts](position-of-undone-division.md)
- [A subscription that was created again left deleted rows in a lasting copy](recreated-subscription-sends-no-clear.md)
- [A seek back dropped the rest of a sink's first snapshot](replay-drops-first-snapshot.md)
- [A seek back dropped the rest of a rescan, after its `Clear`](replay-drops-unfinished-scan.md)
- [A restored copy that was rebuilt kept keys that had been removed](restored-copy-keeps-removed-keys.md)
- [A part that came back kept a deleted row of keys that were removed and added again](revived-part-keeps-deleted-rows.md)
- [A seek dropped the keys that were added while PostgreSQL was down](seek-drops-pending-change.md)
- [A sink that was deleted in a rolling snapshot left a shared copy nearly empty](leaver-in-snapshot-leaves-copy-empty.md)
- [The second of two sinks that left a receiver took its unsent changes with it](second-leaver-loses-changes.md)
- [A plain consumer's large position cleared keys that the acknowledged one did not owe](wide-position-clears-keys-not-owed.md)
- [A tombstone vouched for an export although the copy was in the middle of a scan](tombstone-forgets-unfinished-scan.md)
- [A sink that first opened a receiver just as another left it was missed by both](first-open-races-hand-over.md)
- [A late acknowledgement dropped keys that a widened position had cleared](late-ack-drops-cleared-keys.md)
- [A rebuilt copy kept keys that had changed parts with no scan](rebuilt-copy-keeps-keys-moved-with-no-scan.md)
- [A seek that asked for an exact snapshot got a rolling one, after a change of parts](change-of-parts-makes-snapshot-roll.md)
- [A table that was added after its rename came without its rows](add-table-after-rename-loses-rows.md)
- [An added table missed changes that followed the command](added-table-misses-changes.md)
- [An adopted replica missed the rows of changed rules](adopted-replica-misses-changed-rules.md)
- [Batches lost rows after a change of parts](batches-lose-rows-after-change-of-parts.md)
- [`consume --ack` hides the `Clear` that a copy needs after a total loss](consume-hides-clear-after-total-loss.md)
- [A change during a DDL's scan made a subscription want all rows](ddl-scan-makes-changes-only-want-rows.md)
- [A sink whose history was gone could not be moved](failed-sink-cannot-be-moved.md)
- [An import did not bring back a removed table](import-loses-removed-table.md)
- [An import undid a later move of a sink](import-undoes-later-move-of-sink.md)
- [An import undid later rules](import-undoes-later-rules.md)
- [A table's index entries outlived its rows](index-outlives-rows-in-partition-by.md)
- [An outdated import stopped a replica](outdated-import-stops-replica.md)
- [`--remove-table` overrode a later `--add-table`](remove-then-add-drops-the-table.md)
- [A rescan of a table that was newer than the position was dropped](rescan-of-newer-table-is-dropped.md)
- [A table got another id, and no rows with it](restart-after-partition-by-drops-rows.md)
- [A restored copy missed changes after a change of parts](restored-batches-miss-changes.md)
- [A seek hid the restore of a MySQL replica](seek-hides-mysql-restore.md)
- [A seek past a reorganization emptied the table](seek-past-reorganization-empties-table.md)
- [A stream that waited for the definitions was said to have no consumer](held-stream-has-no-consumer.md)
- [A consumer's copy that went by tables' names was wrong after a seek](copy-by-name-is-wrong-after-seek.md)
- [After two seeks, a copy that went by names kept a dropped table's rows](two-seeks-keep-dropped-rows.md)

### Exports, imports and etcd

- [An import took a sink back to a destination that it had left](import-takes-a-move-back.md)
- [A subscription could start before a loss from before the upgrade](upgrade-forgets-a-judged-loss.md)
- [A dry run passed a start before a loss that nobody had judged](dry-run-judges-no-loss.md)
- [A URI that an old puller set in an upgrade went back with an import](old-pullers-update-goes-back.md)
- [A fix for topics kept an import from refilling a consumer](import-skips-a-consumers-refill.md)
- [Full file systems hid a restore of PD](full-disk-hides-pd-restore.md)
- [A restore of etcd made an archive a mirror](restore-makes-archive-a-mirror.md)
- [After a restore an archive skipped the changes of the outage](archive-skips-changes-after-restore.md)
- [A restore took a replica past a rename that had stopped it](restore-skips-a-stop.md)
- [A restore during a takeover's snapshot left truncated rows with the readers](restore-in-takeover-keeps-rows.md)
- [A sink's own rescan held its subscription after a restore](own-rescan-holds-after-restore.md)
- [An upgrade from `ef3b092d` emptied a webhook's copy, and undid edits at a replica](upgrade-changes-a-sinks-defaults.md)
- [A puller of `ef3b092d` passed a stop at a rename](old-puller-ignores-rename-stop.md)
- [An etcd that had replaced the pullers' own was called silent](replaced-etcd-called-silent.md)
- [A repeated `apply` succeeded while a puller still sent a withheld column](repeated-apply-skips-silent-puller.md)
- [An import, or a start in the past, passed a loss that the pullers had seen](import-misses-a-judged-loss.md)
- [A restore or an import started a removed sink again](restore-revives-removed-sink.md)
- [After a move to another etcd, a subscription could start before a known loss](new-etcd-forgets-a-judged-loss.md)
- [A loss from before its keys were added failed a healthy subscription](earlier-loss-fails-added-keys.md)
- [The last release's `export` dropped the id by which an import notices a loss](old-command-export-hides-loss.md)
- [An earlier release's `export` dropped fields in silence](older-export-drops-sink-identity.md)
- [A sink that is held for a deleted one is given a remedy that nobody can follow](sink-held-for-a-deleted-one.md)
- [A puller keeps a subscription waiting without end](subscription-waits-for-ever.md)
- [A clone of etcd that is started within seconds stops the pullers of its original](fresh-clone-stops-its-original.md)
- [After PD's etcd goes back, a puller can serve before the one that could tell has looked](puller-serves-before-its-witness.md)
- [If PD's etcd is lost with every data directory, a subscription that was never changed goes on in its old epoch](lost-ledger-passes-for-pending-create.md)
- [A large new subscription to tables can stop short of going live, if DDL comes during its scan](snapshot-of-tables-stalls-at-full-size.md)
- [A copy that two clusters serve at once can freeze](two-clusters-serve-one-copy.md)
- [A sink that takes only changes loses some to another cluster's that has stopped](changes-only-rival-loses-changes.md)
- [A return goes unnoticed once the other cluster has served very many copies](many-consumers-hide-return.md)
- [`import --current` drops a mend's refill if etcd is lost just as its consumer comes](crash-at-clear-hides-mend.md)
- [A mend that nobody read made `import --current` refill](idle-clusters-mend-voids-current.md)
- [A move to another etcd left a GC hold that stopped the store's collection for a day](lost-etcd-leaves-hold.md)
- [The upgrade of a second cluster on one store was taken for a restore](second-cluster-taken-for-backup.md)
- [A second cluster with a paused subscription was still taken for a backup](second-cluster-still-taken-for-backup.md)
- [The upgrade of a cluster that had imported another's oldest subscription was taken for a restore](moved-eldest-makes-false-restore.md)
- [After a restore of etcd with 12,000 subscriptions, no puller started for many minutes](restore-of-thousands-takes-minutes.md)
- [After a restore of etcd, an import did not always let the store's collection go on](restore-hold-outlives-import.md)
- [After two restores of etcd, a GC hold stayed](second-restore-leaves-hold.md)
- [After a restore of a backup from before the upgrade, the upgraded cluster's GC hold stayed](restore-from-before-upgrade-leaves-hold.md)
- [A restore of etcd's volume went unnoticed if only positions had been stored since](quiet-volume-restore-unnoticed.md)
- [`import --current` dropped the refill that an earlier import had begun](current-import-after-unfinished-refill.md)
- [A return to the etcd that had been left froze copies](return-to-old-etcd-freezes-copy.md)
- [A PostgreSQL sink stopped on its return, and blamed an import](postgres-return-not-mended.md)
- [A resume during an outage of PD skipped the mend](resume-in-pd-outage-skips-mend.md)
- [A mend made an abandoned state pass for the later one](mended-export-undoes-later-state.md)
- [After a return, a copy kept the keys that had been added in the other cluster](return-keeps-keys-added-elsewhere.md)
- [A change or a seek before the resume hid a return](change-before-resume-hides-return.md)
- [After a return by a seek, a file sink stopped for good](seek-on-return-stops-sink-for-good.md)
- [A restart in the first cluster let a consumer's epoch fall](restart-hides-consumers-return.md)
- [A consumer's second return froze its copy](second-return-freezes-consumer.md)
- [A return went unnoticed if the consumer had acknowledged between the import and its move](ack-after-import-hides-return.md)
- [A return went unnoticed if the consumer came back before the resume](early-consumer-hides-return.md)
- [A consumer that returned to a cluster where it was never paused froze its copy](unpaused-return-freezes-consumer.md)
- [A return went unnoticed if PD was slow at that moment](slow-pd-hides-return.md)
- [After a restore of etcd and a later export, keys that were added for their changes lost some](later-export-skips-added-keys.md)
- [`import --current` dropped the refill that a return had begun](current-ignores-refill-of-return.md)
- [A later export did not undo the clear that an earlier one's import had sent](later-export-keeps-older-ones-clear.md)
- [An import cut short the replay of a namesake that the restore had brought back](namesakes-replay-is-cut.md)
- [A namesake hid the replay that an import had to finish](namesake-hides-replay.md)
- [A deleted namesake with other keys sent an import back](unrelated-namesake-rewinds-import.md)
- [A replay in a second cluster was ignored if the first had read on past that import](early-import-hides-replay.md)
- [A change before the resume hid the replay of a move that was called off](change-before-resume-cuts-replay.md)
- [A change that a consumer stayed connected for hid its return](connected-change-hides-return.md)
- [Upgrading a cluster refilled a consumer that had moved away from it](upgrade-of-first-cluster-refills-moved-consumer.md)
- [A tombstone vouched for a topic in which another sink had cleared the keys](tombstone-vouches-for-shared-place.md)
- [A tombstone vouched for a copy that its sink had left before the delete](tombstone-vouches-after-sink-removed.md)
- [One sink's clear voided the keys that it had handed to another](clear-voids-heirs-rows.md)
- [One sink's clear took the changes of a sink with no snapshot out of a copy that they shared](clear-takes-heirs-changes.md)
- [After two sinks at one receiver swapped keys, a watermark covered rows that were void](swap-watermark-covers-void-keys.md)
- [A sink that left a receiver froze the keys that it had shared with another](revived-sink-freezes-successor.md)
- [A leaving sink's heir that could not be changed had its copy frozen](refused-handover-freezes-copy.md)
- [An import that took a sink from a receiver froze the keys that it had shared there](import-moves-sink-no-handover.md)
- [A hand-over sent a sink changes that it was never asked for](handover-replays-before-start.md)
- [A sink that had yet to open its receiver was missed by a hand-over](unbound-heir-is-missed.md)
- [A seek forgot a clear whose heir was still waiting for its rescan](seek-forgets-waiting-heir.md)
- [A sink that had yet to open its receiver missed a clear that a seek had forgotten](unbound-heir-misses-forgotten-clear.md)
- [An heir that had come back to its receiver repeated too few changes](returned-heir-replays-too-little.md)
- [A later export cut a replay short, and left old changes over newer ones](later-import-cuts-replay.md)
- [A move that was called off, or a second restore, cut a replay short](aborted-move-cuts-replay.md)
- [A sink that takes only changes got all its rows when a rival cluster's was deleted](stale-reach-sends-snapshot.md)
- [The upgrade alone sent a snapshot to a sink that takes only changes](upgrade-sends-snapshot-to-changes-only-sink.md)
- [A tombstone from a backup of etcd vouched for an outdated export](restored-tombstone-is-trusted.md)
- [Once an export had been imported, a later one changed nothing](later-export-ignored-after-import.md)
- [A restore of etcd gave up the history that a later export needed](restore-releases-history-of-later-export.md)
- [A damaged layout in etcd keeps every puller from starting](damaged-layout-stops-start.md)
- [The restore of an etcd backup that an earlier release wrote goes unnoticed](old-etcd-backup-unnoticed.md)
- [After etcd is lost, a subscription that is created afresh leaves deleted rows in its old copy](create-after-lost-etcd-sends-no-clear.md)
- [After many keys were added, stored positions took megabytes](added-keys-make-huge-positions.md)
- [After 100 changes a backup's position was refused, with advice that lost changes](backup-refused-after-100-changes.md)
- [After an import, the original `create` failed if the scan rate had been updated](create-fails-after-import.md)
- [A damaged record failed every export, and could not be deleted](damaged-record-blocks-backups.md)
- [The command could not delete a damaged subscription](damaged-record-cannot-be-deleted.md)
- [An export that an earlier puller answered in a rolling upgrade could not be imported](earlier-pullers-export-refused.md)
- [After a restore with `--bump-revision`, a running puller stored no position again](etcd-restore-running.md)
- [After etcd was restored from its snapshot, the epoch fell and a copy froze](etcd-restore-wrong-copy.md)
- [An import forgot the keys that a sink had been told to pass](export-lacks-passed-keys.md)
- [An earlier command's export through a new gateway could not be imported](export-through-gateway-loses-fields.md)
- [An imported sink took the room of a running one](import-evicts-a-running-sink.md)
- [The import of 3,000 subscriptions timed out with nothing restored](import-of-thousands-never-ends.md)
- [A sink with 100 changes in place made the whole export impossible to import](import-refused-after-100-changes.md)
- [A catalog within every limit could not be exported](large-catalog-cannot-be-exported.md)
- [After a restore of etcd, a later export did not bring back a pause or a sink's removal](later-export-keeps-old-sink.md)
- [The new command could not take the export that precedes the upgrade](new-command-cannot-export-from-released.md)
- [After a restore of an old backup of etcd, a copy kept the keys that were added since](old-backup-keeps-added-keys.md)
- [After a restore of an old backup of etcd, a seek reused a generation, and a consumer skipped its snapshot](old-backup-reuses-generation.md)
- [One etcd member that was cut off from its peers stopped every consumer and sink](one-etcd-member-cut-off.md)
- [The import of an outdated export left a consumer's copy wrong](outdated-import-leaves-consumer-wrong.md)
- [After an outdated import, a consumer's stored position skipped the replay](stored-position-skips-replay.md)
- [After a restore, a puller that had just started exited and asked to be restarted](waiting-puller-exits-at-its-witness.md)
- [A consumer that took over during the scan that a DDL or an import brings outdated every export and backup](takeover-in-a-ddls-scan-outdates-exports.md)
- [A restored etcd took acknowledgements from consumers that it should have fenced](restored-catalog-takes-late-acks.md)
- [A restore of PD took the GC safepoint back](restored-pd-lowers-safepoint.md)
- [A consumer that was taken over was told to subscribe again, after a change of parts or a loss of etcd](later-change-hides-takeover.md)
- [A slow puller mended or held a sound subscription](stale-mirror-mends-a-sound-subscription.md)
- [After a step of PD's clock, two clusters serve one name](clock-step-gives-two-owners.md)
- [One flipped bit in a data directory refills every copy](damaged-note-refills-every-copy.md)
- [A puller with no memory serves a restored PD before its peers have looked](empty-puller-serves-restored-pd.md)
- [An import after a restore refilled every subscription that was once imported](import-after-restore-refills-moved-subscription.md)
- [A subscription with many parts and long keys could not be imported](long-keys-export-cannot-be-imported.md)
- [An import let a renamed column into a replica](older-export-lets-column-out.md)
- [After an upgrade, a replay narrowed a table that the copy had whole](older-export-loses-deletes.md)
- [An earlier command's export dropped `--keys-only`](old-export-drops-keys-only.md)
- [A restart ended an empty puller's wait for a witness](restarted-empty-puller-serves-restored-pd.md)
- [An export from before a lost shard forgot the loss](export-forgets-lost-shard.md)
- [A pause after a restore of etcd hid every setting of a later export](pause-hides-exported-settings.md)
- [A cluster that was cut off from PD started a sink that another had claimed](cut-off-cluster-starts-claimed-sink.md)
- [A step of PD's clock ended the wait for a witness](clock-step-ends-roll-call.md)
- [A shard that was lost between an export and its import went unnoticed](shard-lost-before-import.md)
- [An import missed the lost shard of a table that was newer than its export](import-misses-loss-of-newer-table.md)
- [A loss of the definitions' shard failed no subscription](lost-definitions-fail-nothing.md)
- [A seek lost the clear of a pending repair among withheld rows](seek-loses-clear-of-repair.md)
- [An old process that runs only sinks exits in an upgrade](old-sink-process-exits-in-upgrade.md)

### Consumers, takeovers and gateways

- [A plain consumer that waited for its turn was not told of a takeover](waiting-consumer-is-not-told-of-takeover.md)
- [A Go client whose consumer had paused never learned of new pullers](paused-client-misses-new-pullers.md)
- [A Python program that rolled back at `opened` lost rows at a change](python-reopen-skips-unacked.md)
- [A stream fails for good if its puller's disk loses the changes that it holds](unreadable-held-changes-end-a-stream.md)
- [A `Rewind` of very many ranges is too large for a client](rewind-outgrows-an-event.md)
- [In order by table, rows that passed a DDL with no diff are not taken back](later-ddl-excuses-one-with-no-diff.md)
- [A slow worker could acknowledge nothing of a backlog](backlog-has-no-checkpoint.md)
- [Python's acknowledgements ended when the token's file was away](python-acks-end-at-token-rotation.md)
- [A Python program was not told that its turn was over](python-hides-lost-turn.md)
- [A split batch dropped a schema change](split-batch-drops-schema-change.md)
- [A narrowed stream never learned of new pullers](narrowed-consumer-loses-replaced-pullers.md)
- [After `change --parts --changes-only`, `Batches` repeats what was stored but not acknowledged](batches-repeat-after-parts-change-with-no-scan.md)
- [With one puller frozen, `consume --ack` displaced a live consumer](consume-displaces-when-a-puller-is-silent.md)
- [A gateway that got SIGTERM freed its consumers' leases at once](stopped-gateway-frees-plain-lease.md)
- [`Batches` repeated changes after a restart in the replay that follows a change of parts](batches-repeat-after-restart-in-replay.md)
- [A change of parts during a rolling snapshot made `Batches` apply changes twice](batches-repeat-unscanned-keys.md)
- [A seek took effect again after its command had returned](late-seek-skips-changes.md)
- [A change that the network had delayed undid a later one that changed nothing](late-change-undoes-empty-one.md)
- [A peek ended the consumer's refill](peek-ends-consumers-refill.md)
- [A consumer that crashed every three seconds never got a row](crashing-consumer-never-gets-a-turn.md)
- [A batch was handed out long after a successor had begun](batch-goes-on-after-takeover.md)
- [With `Batches`, a change of parts applied changes twice](batches-applied-twice-after-change-of-parts.md)
- [With `Batches`, a rolling deploy applied changes twice](batches-applied-twice-after-takeover.md)
- [With PD or etcd answering in half a second, a Go consumer could never connect](consumer-never-opens-on-slow-pd.md)
- [After a delete and create, the new consumer did not wait for a plain one](deleted-plain-consumer-not-awaited.md)
- [A gateway forgot the pullers that it had learned](gateway-forgets-the-pullers.md)
- [A gateway kept asking a frozen puller](gateway-sticks-to-frozen-puller.md)
- [A late `Ack` landed after a reconnection with no position, and rows were lost](late-ack-after-reconnect-with-session.md)
- [A peek that named a session got positions that could be acknowledged](peek-with-session-acknowledges.md)
- [`Flush` outlasted its context behind an acknowledgement that was stuck](flush-outlasts-its-context.md)
- [After many keys were added, checkpoints outgrew a plain consumer's message limit](position-outgrows-grpc-limit.md)
- [The Python example exited when etcd was nearly full](python-example-dies-when-etcd-is-full.md)
- [Changes came again, out of order, with no `Rewind`](replay-without-rewind.md)
- [The recipes' replica exited at every start once its history was gone](replica-never-recovers-from-lost-history.md)
- [The recipes' replica exited at every start once its subscription had been created again](replica-stops-at-a-reused-name.md)
- [`replica -print` could print rows from before its start](replica-prints-old-rows.md)
- [A reset connection freed a live consumer's lease](reset-frees-go-clients-lease.md)
- [After a change of parts, a restart brought watermarks before the copy was exact](restart-after-change-of-parts-gives-false-watermark.md)
- [A message that took over 3 s to cross a link was sent again for ever](slow-link-stops-stream-for-good.md)
- [A puller that got SIGTERM forgot its plain consumers' leases](stopped-puller-frees-plain-lease.md)
- [`Subscribe` never returned if the list of keys took over 3 s to arrive](subscribe-never-opens-on-slow-link.md)
- [A successor asked only a dead puller for its turn, and waited a minute](successor-asks-dead-puller-for-its-turn.md)
- [After a puller's death, each part's takeover prolonged the wait of the others](takeover-waits-a-minute-in-rolling-deploy.md)
- [`consume --ack` displaced a healthy consumer whose puller was cut off](unless-connected-displaces-at-cut-off-puller.md)
- [`ABORTED` said the same after a takeover as after a change of parts](aborted-names-no-cause.md)
- [An export from before a seek hid a takeover from a consumer with no position](older-export-hides-takeover.md)
- [`unless_connected` displaced a healthy consumer in a rolling restart](unless-connected-displaces-in-rolling-restart.md)
- [After a change in place, `unless_connected` displaced a healthy consumer](change-disarms-unless-connected.md)
- [A consumer of batches was told that its own latest position was stale](forgotten-departure-refuses-position.md)
- [Another program at a former puller's address ended a consumer](other-program-ends-consumer.md)
- [Deleting a subscription let a displaced consumer have a lease again](delete-revives-displaced-consumer.md)
- [After a loss of etcd, successors no longer waited for some pullers' leases](takeover-overlaps-after-lost-etcd.md)
- [A watermark came again over a table that had just been emptied](watermark-repeats-over-emptied-table.md)
- [The Python example acknowledged unread rows, and overstated clears](python-example-acknowledges-unread-rows.md)
- [A Go consumer's stream began with a heartbeat](heartbeat-before-opened.md)

### Destinations that are behind, or another's

- [A table erased the row that showed an import to be wrong](current-import-loses-evidence.md)
- [A file sink ignored the chains of parts that a wrong import lacked](current-import-misses-added-part.md)
- [A table that was behind kept its hole once its parts had changed](hole-behind-change-of-parts.md)
- [An import hid that a table or folder had been restored](import-hides-restore.md)
- [A change of parts after a failover left a hole under a watermark](parts-change-hides-restore.md)
- [A short replay after a restore left a hole](replay-hides-restore.md)
- [A sink that came back after a snapshot kept the keys that were removed meanwhile](returning-sink-keeps-removed-keys.md)
- [A table that got its sink back kept keys that were removed meanwhile](returning-table-keeps-removed-keys.md)
- [Lowering idle-interval stopped a sink that lacked nothing](shorter-idle-interval-stops-sink.md)
- [update accepted a table that had been left, and did not fill one that was gone](table-update-misjudged.md)
- [A second subscription got into a folder, and hid the rows of the first](two-subscriptions-share-a-place.md)
- [A wrong import --current left Kafka and webhook sinks with a wrong copy](wrong-current-import.md)
- [A folder restored from a young backup got a hole](young-backup-hole.md)

### Kafka and webhooks

- [A table that was renamed back had its deleted rows again in a Kafka archive](rename-back-revives-deleted-rows.md)
- [A Kafka archive had every row twice once its key's records got another form](widened-key-leaves-kafka-twins.md)
- [Setting a Kafka archive's rows aside repeated withheld values in the live topic](rotation-repeats-withheld-values.md)
- [A replay from before wider rules replaced values that only a Kafka archive had](replay-erases-widened-records.md)
- [A Kafka archive's DDL messages failed on the rows that it had kept](archive-messages-fail-at-kept-rows.md)
- [A sink's check had 8 s, whatever `--timeout` said](check-ignores-timeout.md)
- [After an upgrade, a topic with `partition=columns` stopped at a rename or at gh-ost](upgraded-topic-stops-at-rename.md)
- [Rows whose deletes Kafka had lost outlasted the seek that was to mend it](lost-deletes-outlive-the-refill.md)
- [A lost marker let a later abort take a Kafka sink's confirmed rows](lost-marker-lets-an-abort-take-rows.md)
- [A `TRUNCATE` after a swap deleted the other table's kept row at readers of DDL messages](truncate-deletes-anothers-kept-row.md)
- [After a seek forward, readers of DDL messages lacked tables and partitions](seek-leaves-readers-without-a-table.md)
- [A seek back over `ADD COLUMN` dropped that column at a Kafka archive's readers](seek-back-drops-archived-column.md)
- [A rotation out of the rules, or one that a seek skipped, overwrote an archive's rows](rotation-out-of-the-rules-overwrites-archive.md)
- [Rows with no key that came again were doubled at readers of DDL messages](wider-columns-double-keyless-rows.md)
- [In Kafka, the next table of a name replaced the rows that an archive had kept](rotated-table-overwrites-kept-records.md)
- [Wider `--columns` left readers of DDL messages with NULL](wider-columns-leave-readers-nulls.md)
- [A sink of events that had written no table left its copies unfilled](events-with-no-table-leave-copies-empty.md)
- [An update of a hashed column could lose a row from a copy of all partitions](hashed-column-update-spans-partitions.md)
- [A seek back did not take readers of DDL messages back over a DDL](seek-back-does-not-undo-ddl.md)
- [A loss of records went unnoticed in partitions that were written long ago](older-partitions-go-back-unnoticed.md)
- [A running part of a Kafka sink could hide the loss of another's records](running-part-hides-lost-records.md)
- [An archive's DDL messages dropped columns of the rows that it kept](archive-messages-drop-kept-columns.md)
- [After a seek, a DDL message gave kept rows another column's values](seek-matches-columns-by-name.md)
- [A webhook's receiver ignored new routes](receiver-ignores-new-routes.md)
- [Dead letters go to one machine's own disk if its mount is missing](dead-letters-below-a-missing-mount.md)
- [The command that withheld values published them once more in Kafka](deletes-repeat-withheld-values.md)
- [Kafka got substitutes for invalid dates and text with no question](kafka-invents-values.md)
- [`partition-num` did not limit an existing topic's partitions, as it does in TiCDC](partition-num-moves-rows.md)
- [A table with two unique keys had another key than in TiCDC](other-key-than-ticdc.md)
- [A schema that the registry refused was found after the rows were deleted](refused-schema-after-clear.md)
- [Two topics shared their subjects in Avro](two-topics-share-a-subject.md)
- [A registry that limits its rate stalled the sink for good](limited-registry-never-catches-up.md)
- [Another schema registry split a topic's keys](other-registry-splits-keys.md)
- [Tables of events stayed empty as copies](events-become-unfilled-copies.md)
- [A topic of events that was hashed in two ways went on to serve copies](events-hashed-two-ways.md)
- [A new route had no DDL message](new-route-has-no-ddl.md)
- [A seek back narrowed an archive's column at readers of DDL messages](seek-back-narrows-archived-column.md)
- [An archive's DDL messages failed in MySQL](archive-ddl-fails-in-mysql.md)
- [A DDL message had a TIMESTAMP's default in UTC](ddl-default-ignores-time-zone.md)
- [A truncated partition had no message](truncated-partition-has-no-ddl.md)
- [A DDL message filled a new column from a dropped one](ddl-guesses-columns-by-place.md)
- [A swap reached readers of DDL messages as a drop, and no rows followed](swap-announces-a-drop.md)
- [A retention that was lowered under a running sink hid deletes](lowered-retention-hides-deletes.md)
- [A partition that was added to a table's topic got no watermarks](added-partitions-get-no-watermarks.md)
- [With the listed rights, no topic could be made at brokers that bound compaction's lag](topic-not-made-without-describe-configs.md)
- [A late request could end the next Kafka transaction](late-end-of-transaction.md)
- [A throttled fetch passed for an empty partition](throttled-fetch-passes-for-empty.md)
- [A broker that was cut off hid rows from a purge](cut-off-broker-hides-rows.md)
- [After a partition began again, its rows outlived a TRUNCATE](emptied-partition-escapes-purge.md)
- [Kafka was restored, and the sink wrote watermarks over the gap](restored-kafka-goes-unnoticed.md)
- [One part of a Kafka sink wrote over the gap that another had found](other-part-covers-lost-records.md)
- [A DDL repeats old rows to readers of events, if the sink has several parts](moved-rows-repeat-for-events.md)
- [A table's topic did not tell of a skipped row](table-topics-hide-skipped-rows.md)
- [Two webhooks own the same keys at one receiver, if its URL is written in two ways](one-receiver-has-two-urls.md)
- [A webhook that had yet to acknowledge kept every new unnamed one out](new-webhook-blocks-all-keys.md)
- [Two sinks that both found a topic empty wrote it in two encodings](two-encodings-in-an-empty-topic.md)
- [Outages that let a few requests through pinned a webhook to one row a request](brownout-pins-webhook-to-one-row.md)
- [After a topic's retention, a Debezium sink's clear deleted nothing and said nothing](retention-hides-cleared-keys.md)
- [A put over a row with an empty value was called an insert](empty-previous-value.md)
- [Statuses hid what a destination had answered](destinations-errors-hidden.md)
- [Retries stayed on a connection to a retired receiver](webhook-keeps-retired-receiver.md)
- [Seven assumptions about Kafka and S3 were wrong](kafka-and-s3-assumptions.md)
- [A Kafka sink that was paused as it committed hid its topic's later records for a minute](pause-leaves-transaction-open.md)
- [A clear never ended if compaction had removed a partition's last records](clear-waits-for-compacted-end.md)
- [Large rows were still left out after the topic's limit was raised](limit-outlives-its-rise.md)
- [Batches never grew again at a receiver whose every answer was slow](slow-round-trip-keeps-batches-small.md)
- [A busy receiver got ever smaller batches](busy-webhook-gets-smaller-batches.md)
- [Connect's schema did not declare `clear_own`](clear-own-missing-from-schema.md)
- [Dead letters kept a Kafka transaction open until it expired](dead-letters-outlast-transaction.md)
- [With the documented rights, a topic with a low limit jammed the sink on ordinary rows](documented-acls-hide-topic-limit.md)
- [Setting a sink again at a topic that had grown moved its keys, and stranded their old rows](grown-topic-moves-keys.md)
- [Handing keys from one subscription to another in one topic deleted the new owner's rows](handover-in-shared-topic-loses-rows.md)
- [Keys moved in a grown topic whose partitions began with notices](notices-hide-the-spread.md)
- [One hung broker of the two in a URI kept a Kafka sink from starting](one-hung-broker-stops-the-sink.md)
- [Overlapping subscriptions were accepted into one topic, and one's clear deleted the other's rows](overlap-in-one-topic.md)
- [Past 8 MiB of keys, the sweep of leftovers deleted another subscription's rows](own-sweep-deletes-others-rows.md)
- [`pass` could never get past a transaction with more than 50 refused rows](pass-forgets-after-50.md)
- [`pass` did not take some keys as the error showed them](pass-rejects-the-shown-key.md)
- [`pass` let a sink leave out rows that nobody had passed](pass-skips-other-rows.md)
- [A paused sink kept every other subscription out of its topic](paused-sink-blocks-its-topic.md)
- [In Kafka, a row that was left out took its key's next change with it](previous-value-blocks-the-mend.md)
- [A return to an earlier topic in another shape mixed encodings, and kept deleted rows](return-in-another-shape.md)
- [A running sink committed rows and watermarks to a topic that was made again](running-sink-writes-to-new-topic.md)
- [A clear skipped keys whose last record was a delete of a lower version](sweep-trusts-order-over-version.md)
- [At a broker with no topic ids, a topic that was made again got watermarks and no rows](topic-without-id-made-again.md)
- [A webhook's batches grew past the receiver's own time limit, and were then repeated for ever](webhook-outgrows-receivers-own-timeout.md)
- [A crash just after a snapshot's first watermark emptied the topic's copy again](whole-copy-emptied-after-crash.md)
- [A Kafka reader's copy was whole by the notices, while it was behind their watermark](kafka-copy-whole-too-soon.md)
- [A sink gave an earlier epoch's watermark under a later one](watermark-carried-into-later-epoch.md)
- [After a seek back, a Kafka copy goes back in time under the last epoch's watermark](seek-back-under-old-watermark.md)
- [With `schemas=true`, an heir with no snapshot leaves some predecessors' rows under their old keys](heir-without-scan-keeps-other-names-rows.md)
- [With `schemas=true`, a new sink with no snapshot stops at rows that were deleted long ago](heir-stops-at-deleted-rows.md)
- [A webhook whose answers took 40% of the timeout stayed at one row for each request](slow-webhook-stays-at-one-row.md)
- [A webhook's good rows were refused as a receiver that answered 400 to everything recovered](good-row-refused-as-receiver-recovers.md)
- [At a webhook that limits its rate, a bad row was never refused](rate-limited-receiver-never-refuses.md)
- [Behind a proxy that answered 502 to large bodies, a webhook sent about one row a second](webhook-never-learns-a-proxys-limit.md)
- [Brief, repeated outages held a webhook at one row for each request](brief-outages-pass-for-a-limit.md)
- [One large row hid a webhook's limit for ten minutes](large-row-hides-webhook-limit.md)
- [After a timeout, a webhook sent the same body under a new id](same-body-new-webhook-id.md)
- [A webhook never heard a 413 that came before its body was read](early-413-is-never-heard.md)
- [A topic whose name collided with another's stalled every table](colliding-topic-stalls-every-table.md)
- [The delete of a large row did not fit its schema](debezium-delete-breaks-its-schema.md)
- [Dates that no calendar has gave different rows one key](debezium-merges-invalid-date-keys.md)
- [The delete of a refused row was refused too](delete-of-refused-row-is-refused.md)
- [A unique index emptied a topic whose key `--columns` leaves out](index-under-columns-empties-topic.md)
- [A broker's limit on requests made a sink crawl](kafka-request-limit-crawls.md)
- [The remedy for a deleted topic left the sink stuck](lost-topic-remedy-never-works.md)
- [A sink that was created again in another encoding left the old rows](new-shape-leaves-rows-in-topic.md)
- [A partial unique index was taken for a key](partial-unique-index-merges-rows.md)
- [A topic for events kept truncated rows through a snapshot](rebuilt-topic-keeps-truncated-rows.md)
- [A refused update deleted its row](refused-update-deletes-row.md)
- [A removed table's rows outlived its purge](removed-table-outlives-its-purge.md)
- [A seek past a rename or a new key emptied the topic](seek-past-ddl-empties-topic.md)
- [A topic that soon drops its tombstones was accepted](short-delete-retention-is-accepted.md)
- [A reused topic that retention had trimmed stopped the first snapshot](trimmed-ticdc-topic-stops-the-sink.md)
- [Two stores with one pattern of topics deleted each other's rows](two-stores-empty-each-others-topics.md)
- [Adding a column that `--columns` leaves out deleted every row for a while](unseen-column-deletes-every-row.md)
- [A webhook that was moved to another receiver got no rows](webhook-moved-by-query-gets-no-rows.md)
- [A late answer tore a webhook's transaction](webhook-timeout-tears-transaction.md)
- [Webhooks of different tables were refused with a remedy that could not work](webhooks-of-different-tables-collide.md)
- [Rows stayed in a topic once another column took the name that `--where` tests](where-column-replaced-keeps-rows.md)
- [A finer `DATETIME` left milliseconds beside microseconds](widened-datetime-mixes-units.md)
- [A wider key lost a third of the rows in Flink](widened-key-changes-partition.md)
- [A subscription that was made again refused its own topic](own-old-topic-taken-for-another-stores.md)
- [A Kafka sink stopped at a topic that it never followed](unfollowed-expired-topic-stops-sink.md)
- [A twin store took over a topic that no upgraded sink had opened](twin-store-inherits-old-topic.md)
- [A clear never got past aborted records that took longer than `write-timeout` to read](clear-stuck-behind-aborted-records.md)
- [A sink that was given the mode `long` could not be created again](recreated-long-sink-refuses-own-topic.md)
- [A Debezium topic could not keep its former schema](former-debezium-schema-is-refused.md)
- [A topic that had no snapshot kept its rows' former columns](unsnapshotted-topic-keeps-old-columns.md)
- [A topic that had no snapshot got no deletes of the rows from before it](unsnapshotted-topic-keeps-truncated-rows.md)
- [The deletes of a topic's inherited rows had withheld values](inherited-deletes-send-withheld-values.md)
- [An inherited row with a zero date in its key stopped a topic](inherited-bad-key-stops-topic.md)
- [Skipped changes hid the rows that a topic's readers had before it](skipped-changes-hide-inherited-rows.md)
- [After a seek, a Kafka sink on flaky brokers never ended its list of skipped rows](listing-of-skipped-rows-starts-over.md)
- [A listed key was deleted though another partition had taken it](listed-key-deleted-from-other-partition.md)
- [Readers kept rows if a topic's rules changed, or it was created again, before its sink had run](unrun-topic-keeps-rows.md)
- [A move to other topics forgot the rows whose deletes a seek had skipped](move-forgets-skipped-rows.md)
- [Raw keys from before a Debezium topic outlasted a clear](inherited-raw-keys-outlast-a-clear.md)
- [A sink's own rescan made a seek or a change fail](own-rescan-aborts-seek.md)
- [A topic's readers keep earlier rows that neither it nor the store shows](topics-readers-keep-unknown-rows.md)
- [After a table's key is replaced, each partition has every row](replaced-key-repeats-rows-in-partitions.md)
- [Old rows came as new ones to readers who keep no copy](old-rows-announced-as-new.md)
- [Managed brokers refused topics that keep tombstones for 100 years](tombstone-retention-is-refused.md)
- [A Kafka clear reads the whole topic again in each new process](clear-starts-over-in-a-new-process.md)
- [An inherited row whose change of key was skipped outlived its table](stranded-inherited-row-stays.md)
- [A skipped change of key left the former key in copies for good](skipped-change-of-key-leaves-former-key.md)
- [A sink that was given the mode `long` wrapped its keys once it was moved](moved-long-sink-wraps-keys.md)
- [After a topic's register was lost, its keys got other partitions or schemas](lost-register-moves-keys.md)
- [A sink that was created again across the upgrade refused its own topic](recreated-after-upgrade-refuses-own-topic.md)
- [A webhook's copy counted as whole while a DDL had taken another part's rows](webhook-copy-is-whole-while-emptied.md)

### PostgreSQL, files and their readers

- [After a seek over a repartitioning, the readers of an archive in files had rows with no key twice](seek-doubles-keyless-files.md)
- [A folder or a table refused a subscription that was created afresh](create-afresh-refused.md)
- [The readers of an archive hid a renamed table's earlier rows behind the next table of its name](rotation-hides-rows-of-former-ids.md)
- [The readers left out a table that one part had altered](table-vanishes-between-parts.md)
- [Spark read an added column's default as NULL](spark-loses-added-default.md)
- [The readers merged an archive's rows whose keys looked alike](archive-readers-merge-distinct-keys.md)
- [The readers gave a kept row the default of a converted column](archive-files-lose-converted-column.md)
- [A marker left out an archived table's last name](summed-marker-hides-last-name.md)
- [The readers preferred a dropped table's rows to the present ones](archive-prefers-dropped-rows.md)
- [A compacted Iceberg snapshot had the columns of a later time](compacted-snapshot-has-later-columns.md)
- [A deleted document could show again while an OpenSearch sink repeated its changes](deleted-document-returns-in-a-replay.md)
- [A distant PostgreSQL lags 25 s when its sink moves](distant-postgres-lags-more.md)
- [A file sink that had never run wrote to a folder with no mount](first-run-binds-an-unmounted-folder.md)
- [A replica's parts waited for each other's locks](replicas-parts-wait-for-each-other.md)
- [A MySQL replica had other values in its stored generated columns than the source](replica-computes-other-values.md)
- [MariaDB computed other values for some virtual columns](mariadb-computes-other-values.md)
- [A repair stopped a replica whose wrong rows had each other's unique values](repair-stops-the-replica.md)
- [An adopted replica never showed a watermark again after a seek back](adopted-replica-never-whole-after-seek.md)
- [A table's constraints made its sink retry for ever](constraints-retry-for-ever.md)
- [A rescan emptied a table that people were reading](rescan-empties-live-table.md)
- [The manual's check said "whole" over no rows under REPEATABLE READ](repeatable-read-sees-no-rows.md)
- [`rows.sql` gave part of the rows, with no error](files-read-as-whole.md)
- [A place whose name had expired refused the remedy in its status](expired-place-refuses-its-remedy.md)
- [A file or PostgreSQL sink rolled back again and again at a rescan inside a large debt](split-batch-passes-rescan.md)
- [After a live backup was restored, a file sink deleted its only marker and stopped](live-backup-loses-sound-marker.md)
- [A file sink deleted the files of a restore that was still under way](sink-eats-restore-in-progress.md)
- [A file sink removed a marker that a restore had just brought](restore-races-markers-removal.md)
- [A proxy's brief 404 made the S3 sink remove a good marker](proxy-404-withdraws-marker.md)
- [After a bucket had been full, the sink wrote one file for each row, and never caught up](full-bucket-leaves-one-row-files.md)
- [Loading a filled PostgreSQL table again took 15 to 25 times as long as the first load](table-reloads-slowly.md)
- [After a restore, new changes came under marker numbers that a reader had passed](restore-reuses-marker-numbers.md)
- [After a restore, markers' numbers were used again by an import, or by a part that had ended](marker-numbers-still-reused.md)
- [If a folder was restored and etcd had lost its numbers too, they were used again](marker-numbers-lost-with-etcd.md)
- [After a crash and a restore, the numbers of unacknowledged markers were used again](unacknowledged-markers-reused.md)
- [After an import, a former owner's late marker was taken for a backup's](ceiling-taken-for-restore.md)
- [After a loss of etcd, a file sink removed a marker that the folder's restore had just brought](forgotten-acks-hide-restore.md)
- [A restore that kept existing files left the sink's fillers in the place of its markers](restore-skips-fillers.md)
- [A sink never committed while the watermark's steady lag held more than its disk](steady-lag-never-commits.md)
- [In a rolling upgrade, a table that an old puller had rightly emptied was taken for truncated](emptied-by-earlier-release.md)
- [In a rolling upgrade, a table that lacked rows kept its watermark](mixed-releases-table-reads-whole.md)
- [With the manual's grants, a table's owner could not truncate it](owner-cannot-truncate.md)
- [A table that was truncated with triggers off read as whole](truncate-with-triggers-off-reads-whole.md)
- [Behind PgBouncer, a slow step of the PostgreSQL sink was ended and repeated for ever](pgbouncer-ends-slow-clear.md)
- [`rows.sql` gave no rows, or wrong keys, for some spellings of the folder](rows-sql-home-path.md)
- [A sink whose folder hung went on saying `delivering`, and kept its process from exiting](hung-sink-dir-blocks-exit.md)
- [In a database in EUC_JP, two keys shared a row](database-encoding-merges-keys.md)
- [A row that a trigger had altered read as the store's](trigger-alters-row.md)
- [A rule sent one sink's delete to another's table, and both stayed whole](rule-redirects-delete.md)
- [One sink's deletes cascaded into another's table, which stayed whole](cascade-passes-guard.md)
- [A moved table that another user owned got its guard back after any edit](copy-of-another-owner-forgives-lost-guard.md)
- [A delete that PostgreSQL refused was dropped without a word](delete-dropped-in-silence.md)
- [A moved table whose rows had failed to load read as whole](failed-copy-reads-whole.md)
- [A full or read-only `--data-dir` stopped a file sink for good](full-data-disk-stops-sinks.md)
- [A bucket that was restored under a running sink got a hole](bucket-restored-under-sink.md)
- [A former owner's late marker landed once its rival had been deleted](late-marker.md)
- [With Debezium and `key-format=json`, a clear missed keys that have spaces](json-keys-escape-clear.md)
- [With `schemas=true`, a clear deleted no row that a subscription of another name wrote](schemas-hide-predecessors-rows.md)
- [A database that was restored without a table's rows read as whole](failed-restore-reads-whole.md)
- [NDJSON with `key-format=json` changed keys, so the readers' rule gave a wrong copy](json-keys-merge-in-ndjson.md)
- [A large marker could never be read or written over a slow link](large-marker-outlasts-timeout.md)
- [A copy that lacked a refused row still read as whole](left-out-row-reads-as-whole.md)
- [One JSON value made a Parquet place unreadable to DuckDB](one-value-breaks-duckdb.md)
- [After one timeout, Parquet files stayed tiny for good](parquet-files-stay-tiny.md)
- [The manual's way to move a table to another server failed](pg-dump-move-fails.md)
- [A sink that PostgreSQL held up said "delivering"](pg-stuck-looks-healthy.md)
- [Each stuck connection stopped a PostgreSQL sink for twice as long as the last](postgres-patience-only-doubles.md)
- [In files, the write or delete that mends a refused row was refused too](previous-value-refuses-the-cure.md)
- [A file that a proxy would not pass was sent again for ever](proxy-cuts-long-uploads.md)
- [A marker over a proxy's limit on size was sent again for ever](marker-over-proxys-limit.md)
- [A file sink that kept restarting within its interval made no progress](restart-before-first-marker.md)
- [rows.sql needed memory by the square of a clear's ranges](rows-sql-out-of-memory.md)
- [A table that was asked to skip rows read as whole](skipped-rows-read-as-whole.md)
- [A file sink that could not list a folder in 10 s never started again](slow-listing-never-opens.md)
- [Spark found no row for a value that begins with 16 bytes of 0xff](spark-misses-ff-values.md)
- [A reload could make the sink acknowledge commits that a crash lost](synchronous-commit-not-pinned.md)
- [After the upgrade, one long reader made all readers of the watermark wait](upgrade-holds-up-readers.md)
- [Good rows were refused when PostgreSQL ran out of transaction ids](wraparound-blames-rows.md)
- [A function in one table's default could change another sink's rows](default-writes-past-guard.md)
- [A table with a deferred foreign key to itself never loaded](deferred-foreign-key-stops-snapshot.md)
- [The readers failed on an exchanged partition's old files](exchanged-files-break-rows-sql.md)
- [The readers hid the rows that an archive kept](readers-hide-archived-rows.md)
- [A misspelt route was accepted](misspelt-route-accepted.md)
- [A file sink never came as far as the DDL that stopped it](file-sink-never-reaches-the-ddl.md)
- [A sink went on from a backup's markers whose files were missing](live-backup-of-tables-is-trusted.md)
- [Readers that overlapped kept a PostgreSQL sink from upgrading its progress](overlapping-readers-block-upgrade.md)
- [The Python example acknowledges rows of tables that it never printed](python-example-drops-table-rows.md)
- [A move that was made twice left a hole in a folder](redone-move-leaves-hole-in-folder.md)
- [The Go examples accept tables, and ignore their schema changes](replica-example-keeps-truncated-rows.md)
- [A sink of tables deleted files that a restore had brought](sink-eats-restored-table-files.md)
- [Spark read a column named `c2` with another column's type](spark-takes-c2-for-another-column.md)
- [A column named like one of the sink's own stopped a replica](own-column-names-stop-replica.md)
- [A filter in Spark hides a row that the sink left out](spark-filter-hides-refused-row.md)
- [Files kept rows that a new condition left out, after a seek back](where-after-seek-keeps-rows-in-files.md)
- [`verify` of idle files found their history gone](verify-idle-files-history-gone.md)
- [A replica took an ENUM's empty member and its invalid value for one key](empty-enum-keys-collide.md)
- [Deleting a removed table's folder stalled a file sink](deleted-table-folder-stalls-file-sink.md)
- [A DDL's clears that went ahead in markers of their own were not known as its](shed-clears-hide-their-ddl.md)
- [The files' readers gave a table as whole during its import](files-read-as-whole-in-import.md)
- [A rescan just after a seek left no marker from which to read](rescan-in-seek-spoils-pruning.md)
- [File sinks wrote to an etcd that was over 75% full](file-sinks-fill-etcd.md)
- [The manual let a folder with a live table's rows be deleted](dropped-tables-folder-has-live-rows.md)
- [An upgraded table that began with no snapshot read as whole once some keys had been scanned](upgraded-table-without-snapshot-reads-whole.md)

### Iceberg

- [After its states were deleted, an Iceberg sink dropped the operator's copies of its tables](lost-states-drop-a-copy.md)
- [Iceberg's decimals, and a catalog's own URI and location, were not as specified](iceberg-decimals-and-locations.md)
- [An Iceberg table outlasted its source if the sink's states were deleted](iceberg-table-outlasts-deleted-states.md)
- [A frozen owner took Iceberg's tables back when it woke](woken-owner-takes-iceberg-back.md)
- [A rollback of an Iceberg table went unnoticed after a restart](iceberg-rollback-unnoticed.md)
- [An Iceberg table whose columns somebody had altered passed `verify`](altered-iceberg-table-passes-verify.md)
- [Iceberg kept a withheld column under its tag, and through a replay](iceberg-tag-keeps-withheld-column.md)
- [A dropped Iceberg table kept its files once the states had been deleted](deleted-states-spare-old-files.md)
- [Iceberg's sweep removed the files of live snapshots](iceberg-sweep-removes-live-files.md)
- [An Iceberg table that was dropped while it loaded was shown without its files](iceberg-shows-missing-files.md)
- [Time travel in a folder landed on an older, tagged snapshot](iceberg-time-travel-lands-on-tag.md)
- [A new table was empty in a REST catalog until its first commit](new-iceberg-table-appears-empty.md)
- [`_fairfeed_exact` gave a value to the wrong column after a rename](exact-values-keep-old-names.md)
- [Spark's changelog of an Iceberg table missed the rows that a reload removed](iceberg-changelog-misses-removed-rows.md)
- [The manual's join of Iceberg tables could pick a compacted snapshot](iceberg-join-picks-compacted-snapshot.md)
- [Iceberg's tag trailed a table that was idle, or only had inserts](iceberg-tag-trails-idle-table.md)
- [A name that the catalog refused, or had already, stopped an Iceberg sink for good](refused-name-stops-iceberg-for-good.md)
- [Iceberg never passed a bucket that was throttled, slow or behind a limit](iceberg-ignores-pace.md)
- [Wide Iceberg tables took a process past its memory](wide-iceberg-tables-pass-memory.md)
- [The Iceberg sink relied on what only some REST catalogs do](iceberg-relies-on-one-catalog.md)
- [An Iceberg commit lost what others had set, used field ids again, and expired the tag's snapshot early](iceberg-commit-loses-metadata.md)
- [AWS roles ignored some of the environment, and failed at an early renewal](aws-roles-ignore-environment.md)

### What the sinks delete, and vouch for

- [During a move, searches found an archive's rows in no index](moved-rows-vanish-from-searches.md)
- [A key that was spelt anew left an archive's rows twice](widened-key-leaves-archive-twins.md)
- [The remedy for a changed mapping deleted an OpenSearch archive's rows](mapping-remedy-deletes-archive.md)
- [A seek back erased values that an archive had got by wider columns](replay-erases-widened-values.md)
- [After a seek, a later table overwrote an archive's rows in Redis and OpenSearch](list-takes-a-later-table-for-a-successor.md)
- [Archives in Redis and OpenSearch doubled the rows that a reorganization moved](keyless-archive-doubles-moved-rows.md)
- [Under segment replication, OpenSearch's moves and sweeps missed rows](move-reads-a-stale-replica.md)
- [An OpenSearch archive stalled for good at the rename of a table with wide rows](slow-move-never-ends.md)
- [Behind an ingest pipeline, an OpenSearch archive moved no row](pipeline-keeps-archive-from-moving.md)
- [A snapshot after a change of key left Redis and OpenSearch empty](sweep-takes-the-snapshot.md)
- [A route just after `--add-table` left the table under neither name](route-loses-an-added-table.md)
- [A route in a replay left an added table under neither name](route-in-a-replay-loses-table.md)
- [A route during a snapshot left deleted rows under the former name](route-in-a-snapshot-leaves-rows.md)
- [A row that went ahead of a rename stayed under the former name if its writer then died](dead-owners-rows-ahead-of-a-rename.md)
- [Rows that went ahead of a rename stayed under the former name](rows-ahead-keep-former-name.md)
- [A swap to another key emptied a table in Redis for its reload](new-key-empties-redis-first.md)
- [A route emptied an Iceberg table after an earlier `--changes-only`](route-drops-iceberg-rows.md)
- [Iceberg showed an empty table with a watermark](iceberg-vouches-for-empty-table.md)
- [Kafka sent a watermark between a route's deletes and its rows](kafka-watermark-over-rerouted-table.md)
- [Letting one more column out emptied a live copy](wider-rule-empties-table.md)
- [A cache kept entries whose changes had passed it by](cache-misses-changes.md)
- [Redis went back to older data behind a proxy, and the watermark went on](older-redis-behind-a-proxy.md)
- [Two stores shared one watermark in Redis](two-stores-share-a-redis-watermark.md)
- [Redis read all its remembered deletes at each flush](redis-reads-all-deletes.md)
- [A cache that was full was not invalidated](full-cache-is-not-invalidated.md)
- [The remedy for a renamed key stopped a Redis sink again](respelled-pattern-stops-redis.md)
- [A shard of OpenSearch that was given up stayed empty under the watermark](emptied-shard-under-a-watermark.md)
- [A restored index kept a dropped table's documents](restored-index-keeps-dropped-table.md)
- [A deleted index went unnoticed while the watermark stood still](deleted-index-unnoticed.md)
- [OpenSearch refused every row for a fault of the index](index-fault-refuses-every-row.md)
- [A column with a dot in its name lost its fractions in OpenSearch](dotted-column-loses-fractions.md)
- [An OpenSearch that came back empty was never filled again](empty-opensearch-is-never-refilled.md)
- [A limit on requests stalled OpenSearch](request-limit-stalls-opensearch.md)
- [Idle indexes stalled a distant OpenSearch](idle-indexes-stall-opensearch.md)
- [Over 1,000 refused rows of a table ended the watermark](1001-refused-rows-end-the-watermark.md)
- [A deleted subscription's refused row withheld its successor's watermark](successor-inherits-refused-row.md)
- [A copy that lacked a refused row looked whole](dead-letter-leaves-copy-green.md)
- [A paused, late or moved subscription lost its destination to another](living-owner-counts-as-gone.md)
- [A retrying sink sent a column after it was withheld](retrying-sink-sends-withheld-column.md)
- [A dead letter had a column that was dropped](dead-letter-has-dropped-column.md)
- [`verify` failed Redis and OpenSearch after a column was added or moved](verify-fails-after-added-column.md)
- [`verify` of large rows took a puller past its memory](verify-reads-a-thousand-rows-at-once.md)
- [`verify` did not say what it had passed over](verify-hides-what-it-skips.md)
- [Closing a dropped table's index stopped OpenSearch's watermark](closed-index-of-dropped-table-stalls.md)

### The command line and HTTP

- [`apply` accepted two subscriptions for one place in Redis](apply-takes-two-files-for-one-place.md)
- [`describe` and `shards` failed against a puller of `5f0f7990`](describe-fails-at-a-released-puller.md)
- [A file in a linked folder read another folder's rules](linked-folder-reads-other-rules.md)
- [`@FILE` in a YAML file is refused, or read from another folder](rules-file-of-a-yaml-file.md)
- [A subscription does not say that it leaves out keys among the tables](described-file-lacks-sql-keys-only.md)
- [`apply` acts on a subscription that has changed since its plan](apply-overwrites-a-change-made-meanwhile.md)
- [Two new subscriptions are both given one folder](two-files-take-one-folder.md)
- [`apply`'s plan leaves out what a change of a sink sends](plan-hides-emptied-topic.md)
- [`apply` changes some subscriptions, and then fails at a bad file](bad-file-is-half-applied.md)
- [`check` failed a sound store for a DDL](check-fails-at-converted-column.md)
- [`check` passed for time and rows that it had not compared](check-passes-what-it-did-not-compare.md)
- [`from-ticdc` changed what settings meant](from-ticdc-changes-meanings.md)
- [`apply --prune` deleted the subscriptions of a linked folder](prune-skips-linked-folder.md)
- [A Latin-1 header, or a bad escape, gave an internal error](latin1-header-gives-internal-error.md)
- [As text, `consume` did not say that a partition was emptied](text-hides-emptied-partitions.md)
- [A flag that was given twice dropped its first value](second-flag-drops-first.md)
- [The manual said that a gateway makes a late seek harmless](late-seek-through-gateway.md)
- [`consume --ack` acknowledged rows that lay unread in a socket](consume-acknowledges-unread-socket.md)
- [A `consume` that is killed in mid-write leaves a torn line in its file](killed-consume-leaves-a-torn-line.md)
- [Over HTTP, a key that is not base64 was accepted, and followed other keys](http-key-not-in-base64.md)
- [`consume --ack` acknowledged rows that were still in a pipe](consume-acknowledges-unread-pipe.md)
- [Of two `consume --ack` that started together, one displaced the other](consume-displaces-without-take-over.md)
- [After a full disk, `consume --ack` glued its next row to a torn line](consume-glues-rows-after-full-disk.md)
- [`consume` hung in silence if anyone held a lock on its output file](consume-hangs-under-flock.md)
- [`consume` ignored SIGTERM while its reader was stuck](consume-ignores-sigterm-on-full-pipe.md)
- [In a rolling snapshot, `consume --ack -n` printed the same rows again](consume-n-repeats-in-rolling-snapshot.md)
- [After `consume --ack -n`, a snapshot's status counted rows that were not printed](consume-n-counts-unprinted-rows.md)
- [`consume` cut another writer's acknowledged rows out of a shared file](consume-truncates-other-writers-rows.md)
- [A memory limit of 1,5GiB meant 15 GiB](decimal-comma-in-sizes.md)
- [`create` took a flag's value for the subscription's name, and a flag for a key](option-value-becomes-the-name.md)

### Statuses and alerts

- [A puller that could get no id from PD followed nothing, and said nothing](feed-waits-for-an-id-in-silence.md)
- [A paused sink's status named no runner while the part still wrote](paused-sink-still-writes.md)
- [A consumer that hung behind a proxy seemed not to be connected](proxied-consumer-seems-absent.md)
- [Under overload, a status can name the wrong cause, or be missing](false-statuses-under-overload.md)
- [A status could miss a scan, or misjudge its wait](scans-have-false-statuses.md)
- [`cluster wait` returned while no process ran a sink](cluster-wait-ignores-sinks.md)
- [`cluster wait` returned just after the process of a sink was killed](cluster-wait-trusts-dead-sink-process.md)
- [A heartbeat that etcd refused left no trace](failed-heartbeat-is-not-logged.md)
- [A polled shard did not name its hung node](hung-poll-says-context-canceled.md)
- [A replica that lacked rows said that it was delivering](emptied-replica-fires-no-alert.md)
- [A stream that every puller refused was retried in silence](refused-stream-is-retried-in-silence.md)
- [Alerts depended on Prometheus's clock](alerts-trust-prometheus-clock.md)
- [A late snapshot blamed its rate limit or its consumer, or nothing](late-snapshot-names-wrong-cause.md)
- [A file sink that its rules had stopped did not show as failed](stop-behind-acknowledgement-is-hidden.md)
- [An etcd that came back empty looked healthy](emptied-etcd-looks-healthy.md)
- [Among over 500 subscriptions, a paused one lost its history with no alert](paused-hold-expires-with-no-alert.md)
- [While an alarm of etcd stood, the status blamed consumers](etcd-nospace-alarm-unnoticed.md)
- [A hung consumer fired no alert once one puller had restarted](stuck-consumer-fires-no-alert.md)
- [A stopped sink silenced HoldExpiring, and a scan silenced the alerts on lag](alerts-skip-scans-and-stopped-sinks.md)
- [A status that overlapped a change gave the start as the position](describe-during-change.md)
- [While etcd was down, every status blamed the consumer](etcd-outage-blames-consumer.md)
- [An outage of etcd stopped every stream, and no critical alert fired](etcd-outage-pages-nobody.md)
- [A snapshot that a seek had passed was not announced as queued](seek-passes-snapshots-unannounced.md)
- [A sink blamed `--disk-limit` for a disk that had failed](failed-disk-blamed-on-its-limit.md)
- [A healthy sink with a long flush interval paged as stalled](healthy-sink-pages-as-stalled.md)
- [`describe` answers from the cache without saying so](cached-describe-is-unmarked.md)
- [A replica refused its predecessor's table although that was empty](emptied-table-still-refused.md)
- [Held definitions were blamed on the consumer](held-definitions-blame-the-consumer.md)
- [A stopped stream read "running", and its remedy was refused](online-alter-remedy-fails.md)
- [A peek marked its subscription as failed](peek-fails-the-subscription.md)
- [Leaving a table out failed at the view that had made it necessary](remove-table-remedy-fails-under-view.md)
- [A DDL's scan was timed from the subscription's start](rescan-blames-the-wrong-limit.md)
- [Second copies counted as first ones](second-copies-count-as-first.md)
- [`ConsumerStalled` fired after five minutes, not two](stalled-alert-is-late.md)
- [A replica that was stuck at a DDL kept saying `delivering`](stuck-replica-says-delivering.md)
- [A consumer in a crash loop fired no alert](restarting-consumer-fires-no-alert.md)

### Security

- [Any command passed a stop at a swap, and so did the upgrade](any-command-passes-a-swap-stop.md)
- [An import sent again what a later change had withheld](import-undoes-a-withholding.md)
- [A flashback brought back the rows that were deleted before a table was admitted](flashback-returns-cleaned-rows.md)
- [A table that was recovered under another name lost its rules](recovered-table-loses-its-rules.md)
- [A table that was created under a leftover's name was renamed past the list](created-leftover-passes-the-list.md)
- [With no excuse for tools' names, the model found leaks and needless stops](stricter-model-finds-tools-names.md)
- [A leftover table with a timestamp escaped a narrowing, and stopped a stream at its swap](leftover-escapes-narrowing.md)
- [An answer sent the deleted rows of a table that the same command withheld](answer-sends-table-it-withholds.md)
- [A narrowing was accepted, and then stopped the stream at a dropped table of the same name](narrowing-stops-at-dropped-namesake.md)
- [Withholding a column that a tool had added took another from earlier changes](tool-added-column-hides-another.md)
- [Stricter checks of the model showed two leaks and three silent changes](model-finds-five-more.md)
- [A narrowing missed a dropped table of the same name, and a column that a flashback brought back](narrowing-misses-a-dropped-namesake.md)
- [The answer to a stop at an exchange sent the rows of a withheld table](answer-sends-exchanged-rows.md)
- [A definition that a restore ingested behind a command could send a withheld table](definition-ingested-behind-a-command.md)
- [After lost history, a condition could come to test another column of its name](condition-moves-in-lost-history.md)
- [With an empty CA file, Python sent its token in plain text](python-empty-ca-drops-tls.md)
- [HTTP clients followed redirects, and quoted their own secrets](http-clients-follow-redirects.md)
- [A backtick in a string hid a generated column's source](backtick-hides-generated-columns-source.md)
- [`LIKE` took one emoji for another](like-takes-one-emoji-for-another.md)
- [An emptied or removed access file left every token valid](missing-access-file-keeps-tokens.md)
- [A replay left out a table that had lost a partition](replay-skips-table-for-dropped-partition.md)
- [A replay, or a stream that lagged, left out a permitted column](replay-omits-permitted-column.md)
- [Taking a dropped column out of a rule sent it](tidied-rule-sends-dropped-column.md)
- [A table that was cleaned and then admitted came with what had been removed](admitted-table-sends-its-past.md)
- [An idle file sink replayed a withheld table's past](idle-sink-replays-withheld-past.md)
- [A first exclusion sent a dropped copy to a consumer that lagged](copy-sent-to-lagging-consumer.md)
- [Adding a wildcard dropped a renamed table from a replica](wider-rule-drops-renamed-table.md)
- [Editing one table's columns in a file admitted another](old-rule-admits-withheld-table.md)
- [An unrelated change dropped a renamed column from a replica](other-change-drops-renamed-column.md)
- [A first exclusion, or the upgrade, dropped a table named like a tool's](first-exclusion-drops-another-table.md)
- [The rows that a table got while it waited never came](remedy-loses-waiting-tables-rows.md)
- [An exclusion before a wildcard was accepted, and did nothing](exclusion-before-wildcard-is-void.md)
- [A condition for all tables, or `--new-tables`, got a copy past `create`](copy-guard-misses-plain-twins.md)
- [A subscription made from `describe --yaml` sent a withheld column](printed-file-forgets-inherited-rules.md)
- [The wider rule protected less](pattern-rules-let-copies-out.md)
- [Adding and removing a table in one command left it withheld](remove-table-remedy-keeps-withholding.md)
- [A partition's name told a withheld value](partition-names-tell-withheld-value.md)
- [A migration passed a stop after an import](migration-passes-a-stop.md)
- [A lineage of very many tables could not be migrated, or changed](many-tables-never-migrate.md)
- [After a condition has moved, a seek can make a tool's leftover table wait](leftover-table-waits-after-a-seek.md)
- [A change did not say that a destination keeps what it withholds](change-hides-what-a-destination-keeps.md)
- [Any table passed if it was swapped in under a tool's names](any-table-passes-as-a-tools.md)
- [A new rule for a name that had just been renamed let its values out](narrowing-misses-a-later-rename.md)
- [The upgrade's `--new-tables '*.*'` outlived a later rule that withholds](upgrade-lets-copies-out.md)
- [After the upgrade, a replay left out a dropped column of a table that was sent whole](upgraded-replay-loses-dropped-column.md)
- [A listed new column let out the one that the same `ALTER` dropped](added-column-vouches-for-dropped-one.md)
- [A column that was dropped before its table's rename escaped the new name's rule](column-dropped-before-rename-is-sent.md)
- [A copy passed once its original had changed or gone](copy-guard-forgets-the-originals-past.md)
- [A condition moved to another column of its name, and sent the withheld rows](condition-moves-to-another-column.md)
- [An epoch just before a rescan's showed an Iceberg table empty](epoch-before-the-rescan-empties-a-table.md)
- [A replay sent a table that had waited, under a name that was admitted later](replay-sends-a-table-that-waited.md)
- [A shadow table lost its original's inherited rules to an earlier table of its name](shadow-table-takes-an-earlier-entry.md)
- [Replays leak a withheld column in rare histories](replays-leak-in-rare-histories.md)
- [An online schema change stops a stream in a rare history](online-change-stops-in-a-rare-history.md)
- [A flashback brings back a column that a command released in silence](flashback-returns-a-released-column.md)
- [Seven rare histories of flashbacks, replays and shadow tables sent withheld data](flashbacks-and-replays-send-withheld-data.md)
- [A partition that was loaded through an excluded table brings that table's hold along](loaded-partition-revives-exclusion.md)
- [After the remedy for an exchange, a table with no partitions stops the stream again](remedy-stops-again-at-unpartitioned-table.md)
- [A copy is sent if most of its original's rows have changed since](changed-copy-passes-for-own.md)
- [A partition that is added and exchanged in collected history loses its rules](exchange-in-collected-history.md)
- [An access file that had lost its peer token made the pullers refuse each other](bad-peer-line-stops-sinks.md)
- [Taking one subscription off a token ended the streams of the others](narrowed-token-ends-covered-streams.md)
- [One consumer's token could use up what all the others need](one-token-stops-the-others.md)
- [Replacing the peer token ended plain consumers' streams for good](peer-token-rotation-ends-streams.md)
- [By default the PostgreSQL sink sent rows to other hosts in plain text](postgres-default-is-plain-text.md)
- [PostgreSQL's errors put a row's value in the log and before a monitor](postgres-error-leaks-value.md)
- [A typo in the access file kept the tokens that the same edit revoked](wrong-access-file-keeps-tokens.md)
- [A column that was left out came under its former name](excluded-column-leaves-under-former-name.md)
- [A seek past a rename let the column out](known-column-out-after-seek.md)
- [A misspelt restriction was accepted, and restricted nothing](misspelt-table-lets-column-out.md)
- [MySQL's errors put a row's value in the log and before a monitor](mysql-error-shows-row-value.md)
- [`--where` ignored case where TiDB compares bytes](old-collations-change-where.md)
- [An online schema change sent every withheld column and row](online-alter-lets-columns-out.md)
- [A puller joined with a certificate that the others refuse](refused-certificate-joins-at-start.md)
- [A renamed table was sent with every tenant's rows](renamed-table-escapes-where.md)
- [During a restore, `*.*` sent the accounts' hashes](restore-lets-accounts-out.md)
- [A typo kept a narrowed token an administrator](typo-keeps-an-administrator.md)
- [`--where` chose other rows than SQL on Ł, ø and ї](where-differs-on-common-letters.md)
- [In a YAML file, `- ! password` sent the password](yaml-drops-the-exclusion.md)
- [One puller with an old peer token stopped every sink](one-stale-peer-token-stops-all-sinks.md)
- [A column that was renamed in an unfollowed shadow table got out](online-rename-lets-column-out.md)
- [An import dropped wanted columns from a replica](import-drops-wanted-columns.md)
- [A new table of history stopped a narrowed stream](new-audit-table-stops-stream.md)
- [An online schema change gave a table its twin's condition too](online-alter-empties-table.md)
- [A table that was added again lacked its converted columns](readded-table-lacks-columns.md)
- [A table that `--table '!…'` left out was sent once it had another name](excluded-table-is-sent-after-rename.md)
- [A shadow table that was older than `--columns` showed every column](earlier-shadow-table-shows-columns.md)
- [A look-alike was narrowed on a guess](look-alike-is-narrowed-on-a-guess.md)
- [A table that was repartitioned outside the rules came back with its withheld column](repartitioned-table-loses-its-rules.md)
- [A second upgrade narrowed a table that had come whole](second-upgrade-narrows-whole-table.md)
- [A backup from before the upgrade let a look-alike out](older-backup-widens-narrowed-table.md)
- [A shadow table came whole to a consumer that returned late after the upgrade](late-consumer-gets-shadow-table-whole.md)
- [An earlier release's narrowed consumer read on after the upgrade](old-narrowed-consumer-is-not-refused.md)
- [With tokens, no narrowed sink ever delivered](narrowed-sink-never-starts-with-tokens.md)
- [A seek back narrowed a table that had come whole](seek-back-narrows-older-table.md)
- [A reconnect put a table under another's condition](reconnect-narrows-whole-table.md)
- [A change of rules stopped a stream that was behind a swap](change-stops-stream-behind-swap.md)
- [A held table came without its rows once it was added](added-held-table-comes-without-rows.md)
- [An excluded table came, without its rows, once a twin took a name that it had had](later-twin-releases-without-rows.md)
- [`--add-table` also sent a held table that had once had that name](add-table-releases-former-namesake.md)
- [An excluded table that was rotated with a spare was sent](rotated-excluded-table-is-sent.md)
- [A table that was swapped in by two renames stayed held back](two-step-swap-loses-table.md)
- [A pattern that matched a copy by chance let it out](pattern-rule-lets-look-alike-out.md)
- [A copy of a table that was truncated in lost history was sent](expired-seek-sends-look-alike.md)
- [A partition of an excluded table was sent after an exchange](excluded-partition-is-sent.md)
- [A column that was renamed and converted in an unfollowed shadow table got out](converted-column-in-unfollowed-shadow.md)
- [A shadow table that is older than a condition or an exclusion is sent whole](earlier-shadow-table-is-sent-whole.md)
- [An excluded table is sent if it takes the name of a look-alike that was sent](excluded-table-takes-twins-name.md)
- [A withheld table that is repartitioned outside the rules comes back whole](repartitioned-table-returns-whole.md)
- [Withheld rows get out through an exchange with a table that is not followed](exchange-through-unfollowed-table-leaks.md)
- [A shared staging table narrows or drops a table that is sent whole](shared-staging-table-narrows-whole-table.md)
- [A swap of two tables during a change of rules empties one for good](swap-during-change-empties-table.md)
- [A position has the primary key of a withheld row](position-has-withheld-key.md)
- [A replay from before an exclusion sent the table's copies](replay-forgets-exclusion.md)
- [A column that was renamed in an unfollowed shadow table got out of a narrow table](only-column-renamed-in-shadow.md)
- [A recovered table lost columns that it had been sending](recovered-table-loses-columns.md)
- [An exclusion with a full-width `！` sent its table or column](fullwidth-bang-sends-excluded-table.md)
- [After a flashback, the next column was withheld in the place of an undone one](flashback-hides-next-column.md)
- [A column with an undone one's id was withheld once it was renamed](renamed-reused-column-vanishes.md)
- [A start in the past sent a shadow table that had since been dropped](past-start-sends-dropped-shadow.md)
- [A seek to before the rules narrowed a whole table, and its copy kept stale rows](seek-before-rules-narrows-whole-table.md)
- [The remedy for a stop at an exchange was refused the second time](second-stop-refuses-its-remedy.md)
- [A store's error could put a withheld row's key in a status](store-error-has-withheld-key.md)
- [A copy was sent once its original's first rows had changed](stale-copy-passes-for-own.md)

### The project's own tests

- [A test of the catalog's watch stopped waiting for its delete](watch-test-waited-for-an-outdated-head.md)
- [A test of a restore left the original catalog beating](restored-catalogs-original-kept-beating.md)
- [A test's bucket held its first writes for longer than a sink's check](bucket-holds-its-first-writes.md)
- [A fault test removed a table that might be gone](fault-test-removes-a-dropped-table.md)
- [A test of resets raced its own reader](reset-test-races-its-reader.md)
- [A leg's resolved timestamp could go back](legs-watermark-goes-back.md)
- [The history check called an unanswered seek `fenced`](unanswered-seek-called-fenced.md)
- [A hand-off in the stand-in waited for PD's clock](hand-off-waits-for-the-clock.md)
- [A test of the watchdog tied with its alarm](watchdog-test-ties-with-its-alarm.md)
- [A MariaDB that a test had killed could not recover](killed-test-server-tears-a-page.md)
- [The conformance test could miss the middle of a snapshot](conformance-misses-its-snapshot.md)
- [A test's `create` had one second to reach a webhook](late-request-test-asserts-speed.md)
- [A test's process could escape the cut that was meant for it](host-escapes-its-cut.md)
- [A test of `consume` allowed its snapshot no wait](closed-pipe-test-asserts-speed.md)
- [The audit of a slow webhook took a late request for a lost change](slow-webhook-audit.md)
- [The merge's test failed 7 seeds in 1,000, through its fake leg](fake-leg-forgets-what-it-sent.md)
- [The history check hangs, or fails a sink that never ran](history-check-gives-no-verdict.md)

### Replicas

- [A replica from TiCDC stopped at a checkpoint whose DDL had run](checkpoint-at-a-ddl-that-has-run.md)
- [DDLs that a replica took as one stopped it](merged-ddls-stop-a-replica.md)
- [A replica that became an archive never got its watermark back](new-archive-keeps-audit-findings.md)
- [An archive stopped at a kept row's prefix, or at an adopted unique key](archive-stops-at-a-prefix-key.md)
- [`adopt=true` took an archive's kept table, and another store's paused one](adoption-takes-a-living-table.md)
- [A replica forgot a rescan that it had failed to ask for](replica-forgets-its-rescan.md)
- [Widening a column changed the virtual columns that read it](widening-changes-virtual-values.md)
- [A delete at a replica went unnoticed before the table had its trigger](delete-before-the-trigger.md)
- [The audit found a wrong row and did not mend it](audit-passes-over-a-wrong-row.md)
- [One replica's slow audit held up all the others in its process](slow-audit-holds-up-others.md)
- [A swap that widened a key stopped at a reader's foreign key](swap-stops-at-foreign-key.md)
- [An index over an expression was built before the update that made it possible](index-runs-ahead-of-its-rows.md)
- [A reader's foreign key stopped a replica in PostgreSQL](plain-foreign-key-stops-postgres.md)
- [One transaction that merged two parents stopped a replica in PostgreSQL](merge-of-parents-stops-postgres.md)
- [Every update reset a reader's column, in a table with a unique prefix](any-update-resets-added-column.md)
- [A table that the operator had kept was taken for a restore's leftover](kept-table-is-taken-away.md)
- [A swap stopped at a row that a virtual column could not compute](swap-stops-at-virtual-column.md)
- [A swap's copy never outlasted a balancer's idle limit](swap-never-outlasts-a-balancer.md)
- [A swap of three statements dropped a reader's columns and indexes](three-renames-drop-additions.md)
- [The DROP that ended a swap by hand emptied an archive in files or behind a webhook](swap-by-hand-empties-archive.md)
- [An archive took a rename to a withheld name for a DROP COLUMN](withheld-rename-destroys-archived-values.md)
- [In Redis and OpenSearch, the next table of a name overwrote an archive's kept rows](rotated-table-overwrites-kept-rows.md)
- [After a repartitioning, an archive kept rows through a TRUNCATE](former-partitions-outlast-truncate.md)
- [A TRUNCATE of a table that was left out emptied an archive](unfollowed-truncate-empties-archive.md)
- [A narrower rule overwrote an archive's values in Redis and OpenSearch](narrower-rule-overwrites-archived-values.md)
- [A crash during a swap deleted an archive's kept rows in OpenSearch](crash-in-swap-loses-kept-rows.md)
- [In a rolling upgrade, an archive in Redis moved a table's live rows to another's keys](rolling-upgrade-moves-live-rows.md)
- [An archive in Redis stalled if its user was limited to the pattern's keys](aside-is-outside-redis-acl.md)
- [An older URI made a mirror of an archive](destination-forgets-it-is-an-archive.md)
- [An archive kept a truncated partition that it did not skip](archive-ignores-truncated-partition.md)
- [A restored archive stopped at a table that it had set aside before](restored-archive-stops.md)
- [An archive stopped at a definition that its kept rows did not fit](kept-rows-refuse-a-ddl.md)
- [An archive doubled the rows that a reorganization moved](archive-doubles-moved-rows.md)
- [A reader's view followed an archive's rows when they were set aside](archive-view-stays-behind.md)
- [An adopted archive's values moved to another column](adopted-archive-shifts-columns.md)
- [An archive's kept rows lost a column that was converted or withheld](archive-loses-a-column.md)
- [An online schema change emptied an archive](online-change-empties-archive.md)
- [A seek back or a takeover emptied an archive](seek-back-empties-archive.md)
- [An archive had a rotated table's rows twice](rotated-archive-has-rows-twice.md)
- [A swap emptied the dropped table that an archive had kept](swap-empties-dropped-table.md)
- [Many tables outran a replica that was 3 ms away](many-tables-outrun-replica.md)
- [A replica's own commit outgrew the server's locks](own-batch-outgrows-lock-table.md)
- [A replica killed its own long `ALTER` at each try](long-ddl-is-killed-at-each-try.md)
- [A DDL that waited for one report blocked all of a table's readers](waiting-ddl-blocks-all-readers.md)
- [A divided commit could leave an earlier watermark beside later rows](divided-commit-shows-earlier-watermark.md)
- [A replica's archive stopped at a key that was deleted and used again](archive-stops-at-a-reused-key.md)
- [An archive stopped at a new key that its kept rows broke](archive-stops-at-a-new-key.md)
- [An index that the operator added passed for the sink's own DDL](added-index-passes-for-the-ddl.md)
- [A table that was taken over lost rows to its collation](adopted-collation-loses-rows.md)
- [An adopted replica was moved to empty tables under a watermark](adopted-replica-moves-to-empty-tables.md)
- [An adopted table changed or lost values in five more ways](adopted-table-differs-from-source.md)
- [A crash while a namesake was adopted kept its old rows](crash-in-adoption-keeps-old-rows.md)
- [A table that was added while a DDL was stuck kept its old rows](deferred-clear-spares-adopted-rows.md)
- [Dropping a partition cascaded in PostgreSQL](dropped-partition-cascades.md)
- [A full disk stopped a MariaDB replica for good](full-mariadb-stops-the-sink.md)
- [A MySQL that syncs once a second lost acknowledged changes](lazy-mysql-log-loses-acknowledged.md)
- [A reload in MariaDB deleted the rows whose latin1 key had an accent](mariadb-reload-deletes-accented-keys.md)
- [A reader saw a swapped table beside an old watermark](mysql-reader-sees-swapped-table.md)
- [A deleted subscription vouched for its successor's half-loaded table](recreated-replica-reads-whole.md)
- [A reload emptied a table that had a unique index over a prefix](reload-empties-table-with-prefix-index.md)
- [A replay deleted a row for a value that the sink had made up](replay-evicts-by-a-made-up-value.md)
- [A replica kept its watermark after somebody truncated a table](replica-shows-watermark-after-truncate.md)
- [A lost privilege or a killed session stopped a replica](replica-stops-where-it-should-wait.md)
- [Leaving out a row deleted the one that it collided with](skipped-row-deletes-its-twin.md)
- [Two rows of a snapshot became one](snapshot-evicts-colliding-rows.md)
- [A table was emptied for a definition that the server then refused](table-is-emptied-for-a-refused-ddl.md)
- [A replica took tables on trust for which nobody had given their word](table-is-taken-on-trust.md)
- [A seek that was taken back left a table empty](undone-seek-leaves-table-empty.md)
- [With a full disk, a replica never got past a burst](full-disk-strands-replica-after-restart.md)
- [MySQL changed the last bit of doubles inside JSON](json-doubles-change-in-mysql.md)
- [The largest value of a FLOAT(M,D) stopped the sink](largest-float-stops-replica.md)
- [One invalid ENUM let MySQL alter a statement's other values](lenient-row-spoils-its-neighbours.md)
- [A NULL in an AUTO_INCREMENT column became a number](null-in-auto-increment-gets-a-number.md)
- [Valid tables and rows stopped a replica at its server's limits and defaults](replica-stops-at-its-servers-limits.md)
- [A delete missed a key with a DOUBLE(M,D)](scaled-double-key-misses-delete.md)
- [A seek to a replica's own watermark took that away](seek-to-own-watermark-skips.md)
- [Substitutes made one row of several keys](substitute-merges-keys.md)
- [A row with a substituted key outlived its delete](substituted-key-outlives-its-delete.md)
- [A stored difference of unsigned numbers stopped the sink](unsigned-difference-stops-mariadb.md)
- [An index over a virtual column misled readers outside UTC](virtual-column-in-utc.md)
- [A replayed backfill stopped a replica](replayed-backfill-stops-replica.md)
- [Two replicas that reloaded at one server waited for each other](reloads-of-two-replicas-deadlock.md)
- [Replicas that began together at a new MySQL server deadlocked](first-replicas-deadlock-at-setup.md)
- [A replica in MySQL refuses text that TiDB's latin1 has taken](latin1-refuses-other-scripts.md)
- [A MySQL table with a `DOUBLE(20,16)` must be altered before it is adopted](exact-table-cannot-be-adopted.md)
- [A table of many short strings stops a replica in MySQL or MariaDB](many-short-strings-stop-mysql.md)
- [Two spellings of a latin1 key became one row in MySQL](latin1-spellings-merge.md)
- [A new table deadlocked readers of the watermark in MySQL](new-table-deadlocks-readers.md)
- [Replicas that met a new PostgreSQL server together each replaced its view](postgres-sinks-repeat-setup.md)
- [A replay took minutes if its unique values had moved](colliding-replay-crawls.md)
- [Adopting a table with a latin1 key emptied it](adoption-truncates-latin1-key.md)
- [A widening during a reload emptied the table](widening-truncates-reloading-table.md)
- [A replay stalled a PostgreSQL replica in a single-byte encoding](replay-aborts-latin1-postgres.md)
- [Rows that each fitted `max_allowed_packet` stopped a replay together](waiting-rows-pass-packet-limit.md)
- [A virtual latin1 column showed `??` under a watermark](virtual-column-is-not-widened.md)
- [A column that could not be widened held back the table's others](one-obstacle-blocks-all-widening.md)
- [Five sound tables could not be widened](widening-meets-needless-obstacles.md)
- [A dump from before the upgrade took the readers' guard away](older-dump-disarms-snapshot-guard.md)
- [A replica retried "out of shared memory" with no remedy](lack-of-locks-names-no-remedy.md)
- [A busy MySQL or MariaDB hid that a table had been emptied](busy-replica-hides-emptied-table.md)
- [The sink's own writes hid that a replica's table had been emptied](emptied-replica-hides-behind-sinks-writes.md)
- [Restoring one replica made another swap its tables twice](restore-repeats-swap-of-names.md)
- [A replica missed an emptying if the sink wrote both sample rows meanwhile](emptying-slips-past-samples.md)
- [A replica did not notice a backup that was as new as its last acknowledgement](restore-past-acknowledgement-goes-unseen.md)
- [A restore and a seek left a younger table in a replica](restore-and-seek-leave-younger-table.md)
- [After a restore, a replica's sink moved a user's own table away](restore-moves-prepared-table.md)
- [A renamed table came back from a dump without its key](renamed-table-restores-without-key.md)
- [A DDL on a key stalled a PostgreSQL replica for good](new-key-wedges-postgres-replica.md)
- [A widening changed how a virtual column compared two texts](widening-changes-which-collation-wins.md)
- [A full MariaDB stopped a replica, or had valid rows skipped](full-mariadb-counts-as-refusal.md)
- [A DDL that copied a replica's table refused rows that the sink had taken](copying-ddl-refuses-taken-rows.md)
- [A virtual `md5` or `length` of `latin1` text had other values than the source's](virtual-hash-of-latin1-differs.md)
- [A replica rounded the values of a `DOUBLE` that had been given a scale](new-scale-rounds-replicas-floats.md)
- [`verify` passed a key that `f4bab5e9` had substituted](verify-passes-substituted-key.md)
- [A former replica's own columns kept its table from being adopted](former-replica-cannot-be-adopted.md)
- [A replica misses a `DELETE` during which the source replaces both ends of the table](slow-delete-outlasts-samples.md)
- [After a restore and a seek, a replica keeps a table that the source has dropped](restore-and-seek-leave-dropped-table.md)
- [A MariaDB replica lacks some virtual columns](mariadb-lacks-virtual-columns.md)
- [`adopt=true` took a running subscription's table, as an error advised](adopt-takes-a-live-table.md)
- [A view stayed on the table that was swapped out](view-stays-on-swapped-table.md)
- [In MySQL a new column took a renamed one's place in its indexes](new-column-takes-over-a-key.md)

### TiDB's imports, restores and flashbacks

- [A list with no room for its tables failed its subscription during a restore](shed-list-fails-in-a-restore.md)
- [After a flashback, the remedy in `describe` was refused](flashback-remedy-names-one-table.md)
- [A restart during a restore to a point in time sent a withheld column](restart-in-restore-passes-a-stop.md)
- [An import into a table that waits took the watermark away](import-of-waiting-table-holds-watermark.md)
- [A table that a restore brought back was listed beside the dropped one](restored-table-listed-twice.md)
- [One damaged record of an import stopped every table](damaged-import-record-stalls-all-tables.md)
- [A restore that had ended waited for every shard of the store](ended-restore-waits-for-unrelated-shard.md)
- [A column that a flashback brought back stayed empty](flashback-leaves-column-empty.md)
- [A flashback's rows were read under the definition that it brought back](flashback-stops-stream.md)
- [A flashback that undid another passed for a DDL](undone-flashback-stops-replica.md)
- [One import's scan stood in for another's](overlapping-imports-lose-rows.md)
- [An import's record went with PD's etcd](pd-restore-empties-restored-table.md)
- [Pullers disagreed on whether an import's end was a schema change](restart-in-import-halves-topic.md)
- [A stream heard of a change to a table that it had never been told of](restart-in-restore-stops-kafka-sink.md)
- [A restore that began while the pullers restarted was never scanned](restore-during-restart-is-missed.md)
- [A second try at a restore was never scanned](retried-restore-loses-rows.md)
- [An import that resumed after more than a day was never scanned](late-resumed-import-is-missed.md)
- [A second try of Lightning was never scanned if only the first had a label](retry-without-label-loses-rows.md)
- [A second try of Lightning was never scanned if etcd had dropped the history of the first](retry-after-gap-loses-rows.md)
- [A read that failed let watermarks pass a restore](slow-node-lets-watermarks-pass-a-restore.md)
- [A job of IMPORT INTO that could not be read counted as ended](unreadable-job-counts-as-ended.md)
- [The end of a restore took live tables and partitions out of a stream](restores-end-drops-live-tables.md)
- [`create --wait` returned while a restore was filling a table](wait-returns-during-restore.md)
- [A split batch could have a watermark past an import's start](shed-batch-passes-import.md)
- [A search for tables' rows that outlasted the history proved nothing](long-search-keeps-no-witness.md)

### Verifying a copy

- [A frozen puller's `verify` held up a replica and its readers](frozen-verify-blocks-replica.md)
- [An interrupted `verify --repair` lost rows](interrupted-repair-loses-rows.md)
- [A repair of over 10,000 rows stopped a healthy replica](large-repair-stops-the-replica.md)
- [`verify --repair` emptied a stopped sink's table](repair-deletes-rows-of-stopped-sink.md)
- [A `DOUBLE(10,2)` never verified](scaled-double-never-verifies.md)
- [A repair leaves a refilled table with no watermark](repair-leaves-refilled-table-without-watermark.md)
- [`verify --repair` spoiled right values of an `ENUM`](verify-compares-enum-numbers.md)
- [`verify` could say equal after it had seen a difference](verify-forgets-a-difference.md)
- [`verify` ignored the column `key` with `key-format=json`](verify-ignores-json-key.md)
- [`verify` listed Parquet's older rows once a `TIME` was widened](verify-parquet-after-wider-time.md)
- [`verify` passed invalid dates that differed, and a lost table](verify-passes-unequal-copies.md)
- [`verify` waited for ever for a frozen runner, or behind hung comparisons](verify-waits-without-bound.md)
