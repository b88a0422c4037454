# Two million shards on 16 cores. Twenty of 31 consumers stop for a minute and return together, in a scan, and
# just after a puller is lost. The others must not notice.
#
# The cold start is 2,000,000 x 2 ms / 1,200 slots = 3.3 s for the store, and 40 s of CPU at 20 us a registration.
# Two copies of 400,000 changes a second take 1.3 cores, their deliveries 1, the shards' rounds 0.2, and the scan's
# 15,000 pages a second 4.1, for a floor of 100 s. Those who return owe 120 million rows, which is 44 s of CPU.
# Three pullers have 12 cores, of which 4 are then spare, so that takes 11 s. A shard takes 400 bytes: 530 MB for each.
name: two-million-shards
seed: 1
duration_s: 190
drain_s: 30
wall_limit_s: 420
store:
  nodes: 200
  shards: 2000001
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 2000001], rows_per_shard: 40, value_bytes: [[100, 0.9], [600, 0.1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
pullers: {count: 4, cores: 4, memory_gib: 6, disk_gib: 12}
tables:
  - {name: shop.events, range: [1, 1500001]}
  - {name: shop.items, range: [1500001, 2000001], count: 500}
writes:
  - {id: shop, range: [1, 1500001], changes_per_s: 200000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
  - {id: items, range: [1500001, 2000001], changes_per_s: 200000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, by_name: true, count: 3, range: [0, 1550001]}
  - {id: cache, by_name: true, count: 11, range: [1500001, 1800001], stride: 20000}
  - {id: billing, by_name: true, count: 6, range: [1500001, 1550001], stride: 80000, via: gateway}
  - {id: fraud, by_name: true, count: 5, range: [1520001, 1530001], stride: 100000}
  - {id: risk, by_name: true, count: 5, range: [1500001, 1900001], stride: 25000, pieces: 40, cover: 0.1}
  - {id: audit, by_name: true, range: [0, 2000001]}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, by_name: true, range: [0, 2], start: snapshot, parts: 4}
  - {at_s: 15, do: kill_consumer, subs: [search, cache, billing], for_s: 60}
  - {at_s: 20, do: change_leaders, range: [0, 2000001], shards: 8000, over_s: 1}
  - {at_s: 70, do: kill_puller, pullers: [1]}
  - {at_s: 130, do: restart_puller, pullers: [1], disk: empty}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [fraud, risk, audit], window_s: [0, 190], stat: p99, under_s: 5, basis: promise}
  - {check: task_wait, under_s: 600, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: live, subs: [analyst], by_s: 190, basis: derived}
  - {check: no_silent_stall, subs: [analyst], within_s: 10, basis: derived}
  - {check: over_capacity, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: recovered, subs: [search, cache, billing], by_s: 135, basis: derived}
  - {check: lag, subs: [fraud, risk, audit], window_s: [0, 190], stat: p99, under_s: 2, basis: goal}
  - {check: recovered, subs: [search, cache, billing], by_s: 105, basis: goal}
