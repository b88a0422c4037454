# A twelfth of extremes/two-million-shards.yaml, at the same load for each core that is left after the loss of a puller.
# Twenty of 31 consumers stop for 45 s and return together, in a scan, 5 s after that loss. The others must not notice.
# There are no second copies, so the heir registers 83,000 shards on one core, and has none of what those who return are owed.
#
# That core then carries 167,000 shards, 33,000 changes a second, their deliveries and 1,250 pages a second: about 0.6 of it.
# Those who return owe 7 million rows, and half of those need a read of each of those shards.
name: mass-return
seed: 1
duration_s: 110
drain_s: 10
wall_limit_s: 300
store:
  nodes: 17
  shards: 167001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 167001], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 2, cores: 1, pinned_cores: 1, memory_gib: 2, disk_gib: 4, flags: [--hot-standby=no]}
writes:
  - {id: shop, range: [1, 125001], changes_per_s: 16700, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: items, range: [125001, 167001], changes_per_s: 16700, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 3, range: [1, 129001]}
  - {id: cache, count: 11, range: [125001, 150001], stride: 1700}
  - {id: billing, count: 6, range: [125001, 129201], stride: 6700, via: gateway}
  - {id: fraud, count: 5, range: [126701, 127531], stride: 8300}
  - {id: risk, count: 5, range: [125001, 158001], stride: 2000, pieces: 40, cover: 0.1}
  - {id: audit, range: [1, 167001]}
timeline:
  - {at_s: 2, do: create_subscription, id: analyst, range: [1, 125001], start: snapshot, parts: 4}
  - {at_s: 2, do: kill_consumer, subs: [search, cache, billing], for_s: 45}
  - {at_s: 10, do: change_leaders, range: [0, 167001], shards: 670, over_s: 1}
  - {at_s: 42, do: kill_puller, pullers: [1]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [fraud, risk, audit], window_s: [0, 110], stat: p99, under_s: 5, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: [search, cache, billing], by_s: 107, basis: derived}
  - {check: lag, subs: [fraud, risk, audit], window_s: [52, 110], stat: p99, under_s: 2, basis: goal}
  - {check: recovered, subs: [search, cache, billing], by_s: 77, basis: goal}
