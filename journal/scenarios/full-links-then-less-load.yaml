# ../../scenarios/cases/faults-on-full-links.yaml, whose writes fall to a quarter once its faults are over. For four cores.
name: full-links-then-less-load
seed: 32
duration_s: 560
drain_s: 30
wall_limit_s: 760
store:
  nodes: 12
  shards: 100000
  data: [{range: [0, 100000], rows_per_shard: 80, value_bytes: [[100, 0.9], [600, 0.1]]}]
  history_retention_s: 60
  history_hold_s: 600
pullers: {count: 3, cores: 2, memory_gib: 1, disk_gib: 2, link_mbit_s: 350, link_rtt_ms: 10}
writes:
  - {id: shop, range: [0, 100000], changes_per_s: 80000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: search, count: 4, range: [0, 60000], stride: 13333}
  - {id: cache, count: 10, range: [0, 20000], stride: 8888}
  - {id: fraud, count: 5, range: [4000, 6000], stride: 20000}
  - {id: billing, count: 6, range: [2000, 12000], stride: 16000, via: gateway}
timeline:
  - {at_s: 10, do: create_subscription, id: analyst, range: [5000, 95000], start: snapshot}
  - {at_s: 20, do: pause_node, nodes: [3, 4], for_s: 8, every_s: 60, times: 4}
  - {at_s: 26, do: kill_puller, pullers: [0], every_s: 60, times: 4}
  - {at_s: 30, do: restart_puller, pullers: [0], disk: kept, every_s: 60, times: 4}
  - {at_s: 42, do: partition, pullers: [1], nodes: [6, 9], direction: both, for_s: 12, every_s: 60, times: 4}
  - {at_s: 50, do: kill_puller, pullers: [2], every_s: 60, times: 3}
  - {at_s: 55, do: restart_puller, pullers: [2], disk: empty, every_s: 60, times: 3}
  - {at_s: 66, do: pause_puller, pullers: [1], for_s: 6, every_s: 60, times: 3}
  - {at_s: 240, do: set_write_rate, stream: shop, changes_per_s: 20000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: drained, subs: standing, basis: derived}
  - {check: puller_limits, basis: derived}
