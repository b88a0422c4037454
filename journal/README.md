# Journal

One page for each design decision: the problem, the options with their numbers, and what was chosen. A page describes the build of its day, and may use that day's names for packages.
[The manual](../README.md#documentation) describes the present. [Bugs](bugs/README.md) have a page each, the open ones first, and [leads](leads.md) lists what is only suspected.

## Replaced designs

These pages stay for their measurements. What the middle column does not name still stands.

| Page | What has gone | Replaced by |
|---|---|---|
| [The first rule](scheduler.md), [small scans](newcomers.md) | A rule for scan slots alone | [One order](one-order.md) for all scarce work, with [priorities](backfill-priority.md) |
| [Standbys](standby.md) | Shedding standbys, and then one copy by default | [A second copy wherever there is room](second-copies.md) |
| [Choosing a copy](choosing-a-copy.md) | Prices | Reading [the owner](standby.md#one-copy-by-default) until it fails |
| [Frozen pullers](frozen-pullers.md) | Waiting seconds to be sure | [Switching sooner](noticing.md) to a live copy |
| [Witnesses](witnesses.md) | Detecting a second cluster afterwards | [One owner](one-owner.md), and [the roll call](roll-call.md) |
| [Imports](sink-imports.md) | `import --current` | [One owner](one-owner.md), which knows whether an export is current |
| [The memory limit](memory-limit.md) | Two budgets for messages, and the rules for slow readers | [Frames](frames.md) |
| [Many consumers](many-consumers.md) | A stream for each slice, however light | [Joined legs](joined-legs.md) |
| [Noticing sooner](noticing.md) | A leg's news of a lost node | [Its first stall](placement.md#what-is-left-of-the-detectors) |
| [Noticing sooner](noticing.md) | Pinging a quiet node with empty SETTINGS | [PING frames](real-transport.md) |
| [A cheaper lab](lab-cost.md) | The wheel of shards, and each shard's heap of rows | [A tape](lab-tape.md) of steps |
| [Pacing](pacing.md) | Reading each node as its packets come | [Reading once a tick](ticks.md) |
| [The log's storage](log-storage.md) | Dropping only the oldest changes from a full disk | [Keeping what streams wait for](log-by-slice.md) |
| [Fitting a destination](sink-convergence.md) | A way for each sink to learn a limit on size | [One way for all](size-limits.md) |
| [Rules that follow renames](lineage.md), [tables that are held back](held-tables.md) | The lineage, look-alikes and samples of rows | [An allow-list that only commands write](allow-list.md) |
| [What a replay may send](replays.md) | Today's rules, guessed onto the past | [Rules apply forwards](rules-apply-forwards.md) |
| [PostgreSQL](postgres.md) | Emptying a table before it is loaded again | [Overwriting, then sweeping](overwrite-and-sweep.md) |

## All pages

Every design that is not named above stands.

| Topic | Pages |
|---|---|
| Following the store | [Delivery at commit](deliver-at-commit.md), [gaps](gaps.md), [the feed's mutexes](feed-concurrency.md), [start and resolved](start-and-resolved.md), [silent nodes](silent-nodes.md), [keys that begin with `r`](r-keys.md), [latency](latency.md), [missed rounds](missed-rounds.md), [what pullers cost the store](cost-to-the-store.md), [TiKV's own gRPC](real-transport.md), [a first trial](first-trial.md), [pipelined transactions](pipelined.md), [pacing the feeds](pacing.md), [reading once a tick](ticks.md), [the cost of a round](rounds.md), [a puller that reads too slowly](slow-readers.md), [long transactions](long-transactions.md), [previous values](previous-values.md) |
| The log, and catching up | [Progress by key range](range-progress.md), [the log's storage](log-storage.md), [what a full disk keeps](log-by-slice.md), [a newcomer's backlog when its log is lost](lost-backlogs.md), [a log that goes with its slice](logs-follow-slices.md), [replay after a scan](replay-after-scan.md), [shared history](shared-history.md), [catch-up that keeps its progress](catch-up.md), [a catch-up of minutes](long-catch-up.md), [reading history once](reading-history-once.md), [history at the store's speed](history-speed.md) |
| Snapshots | [Rolling snapshots](rolling-snapshots.md), [shared scans](shared-scans.md), [admission](admission.md), [counting shards](census.md), [progress](progress.md), [shards of real size](real-size.md), [passed-over shards, large shards and slow pullers](idle-slots.md), [the tail of a snapshot](snapshot-tail.md), [priority among backfills](backfill-priority.md) |
| Who waits | [The first rule](scheduler.md), [small scans](newcomers.md), [one order](one-order.md), [the scan cap](scan-cap.md), [windows of registrations](registration-window.md), [headroom](headroom.md), [steering by the outcome](paths.md), [no CPU to spare](overload.md), [crowding](crowding.md), [being late](being-late.md), [cold starts](starts.md), [those who are behind](those-behind.md), [what streams share](shared-resources.md), [what fails without each mechanism](mechanisms.md) |
| The cluster | [Slices](slices.md), [standbys](standby.md), [second copies by default](second-copies.md), [frozen pullers](frozen-pullers.md), [noticing them sooner](noticing.md), [losing a zone](zones.md), [keeping bytes in their zone](zone-bytes.md), [relief](relief.md), [relief by rule](relief-by-rule.md), [where work runs](placement.md), [separate machines](scale.md), [choosing a copy](choosing-a-copy.md), [who is who](identity.md), [one port](one-port.md), [a gateway beside the consumer](gateway.md), [sizing](sizing.md), [true statuses](true-statuses.md), [the manual's contradictions](contradictions.md) |
| Subscriptions | [Splitting the catalog, and `apply`](catalog-split.md), [plans](plans.md), [parts](parts.md), [free parts](free-parts.md), [changes in place](changes-in-place.md) and [their model](editions-model.md), [what a copy is owed](what-a-copy-is-owed.md), [whose rows it holds](whose-copy.md), [witnesses outside etcd](witnesses.md) and [the one owner that replaced them](one-owner.md) and [its model](ownership-model.md), [the roll call](roll-call.md), [mixed versions](mixed-versions.md), [takeovers](takeover-lease.md), [a slow etcd](slow-etcd.md), [GC holds](gc-holds.md), [writes to etcd](write-budget.md), [the guards of a restore](restores.md) |
| Tables | [Decoding rows](row-codec.md), [following tables by name](tables-by-name.md), [writes that no feed carries](unfed-writes.md), [columns and conditions](columns-and-where.md), [keys only](keys-only.md), [whole transactions](whole-transactions.md), [what typed rows cost](cost-of-typed-rows.md), [rows ahead of the definitions](reading-ahead.md), [wide rows on a hot range](wide-rows.md), [why backfills miss their floor](backfill-floor.md), [schema changes within a long debt](schema-changes-in-a-debt.md), [the Python client](python-client.md) |
| Sinks | [When rows may go](securing-rows.md), [proof for watermarks](proof-for-watermarks.md), [where they run](where-sinks-run.md) and [when they move](sinks-follow-health.md), [fencing](sink-fencing.md), [markers](sink-markers.md), [the readers' rule](readers-rule.md), [a destination's identity](sink-identity.md), [limits on size](size-limits.md), [receipts](receipts.md), [imports and leftover keys](sink-imports.md), [the driver and its suite](sink-driver.md), [routes and archives](routes-and-archives.md), [what an archive may destroy](archives-keep-everything.md) and [must remember](archive-notes.md), [blocks and DDLs](blocks-and-ddls.md), [Iceberg](iceberg.md), [OpenSearch](opensearch.md), [sweeping after a reload](sweep-after-reload.md), [Kafka's clear](kafka-clear.md), [a real broker](real-kafka.md), [the ends of its partitions](kafka-ends.md), [DDL messages](ddl-messages.md), [tables in Kafka](tables-in-kafka.md), [moving from TiCDC](from-ticdc.md), [proving a copy](verify.md), [the audit](audit.md), [swaps at a replica](replica-swaps.md), [tables](tables-to-sinks.md), [fitting a destination](sink-convergence.md), [speed](sink-speed.md), [PostgreSQL](postgres.md), [its reloads](overwrite-and-sweep.md), [its constraints](sql-constraints.md), [replicas of tables](replicas.md), [their window](replica-window.md), [their rates](rates-of-tables.md) |
| Right copies of tables | [Debts that follow tables](debts-follow-tables.md), [proving what an import left alone](proving-imports.md), [a million tables](a-million-tables.md), [the allow-list](allow-list.md) and [its replays](replays.md), [green means complete](incomplete.md), [rules that follow renames](lineage.md), [tables that are held back](held-tables.md), [sealed positions](sealed-positions.md), [the replicas' rules](replica-rules.md), [partitions when a key changes](partitions-across-keys.md), [a topic that has had every row](only-what-it-wrote.md), which replaces the inherited rows |
| CPU, memory and size | [Where the main job's time goes](where-the-time-goes.md), [and at the cliff](at-the-cliff.md), [what tips a run over it](what-tips-a-run.md), [the hot range traced](hot-range-traced.md), [separate machines](separate-machines.md), [the final runs](final-runs.md), [what a change costs](roofline.md), [where the CPU goes](cpu.md), [what a page costs](page-costs.md), [copying pages less](page-copies.md), [small pullers](small-pullers.md), [memory over time](memory.md), [the memory limit](memory-limit.md), [breadth](breadth.md), [many consumers](many-consumers.md), [idle subscriptions](idle-subscriptions.md), [compression](compression.md), [packing changes](packing.md), [joined legs](joined-legs.md), [frames](frames.md), [the next limit](next-limit.md) |
| The lab | [Computed data](lab-computed-data.md), [replication](lab-replication.md), [TiKV's oddities](lab-awkwardness.md), [limited links and CPU](lab-limits.md), [waste and the work that waits](lab-amplification.md), [two checks among faults](lab-checks-among-faults.md), [a SQL front](sql-front.md), [computed tables](lab-tables.md), [its own cost](lab-cost.md), [a tape of writes, and slow readers](lab-tape.md), [followers](lab-zones.md), [the checker](checker.md), [cores, and the checker's cost](lab-cores-and-checker.md), [slow machines and zones](lab-slow-machines.md), [checking rolling snapshots](lab-rolling-and-changes.md) |
| Evidence | [What broke](what-broke.md), [an independent check](independent-check.md), [the last check](last-check.md), [the record check after the fixes](record-check.md), [the bugs that the README lacked](known-bugs-settled.md), [the product or the check?](checks.md), [what the campaigns found](campaigns.md), [whose doing lag is](lag-past-5-s.md), [a review of changed tests](checks-reviewed.md) and [of those of withholding](withholding-reviewed.md), [where the manual contradicted itself](contradictions.md), [the history check's runs](history-runs.md) and [its tables](history-of-tables.md), [reading TiKV's source](tikv-audit.md), [other systems](peers.md), [the baseline](baseline.md), [the latest comparisons](comparisons.md), [earlier measurements](measurements.md), [what the fixes cost](cost-of-fixes.md), [the manual's order](manual.md) |
