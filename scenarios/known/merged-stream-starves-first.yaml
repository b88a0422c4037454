# As ../cases/gateway-beside-many-subscriptions.yaml, but the small subscriptions are busy too, and fill the puller's one core.
# Control: it passes with --set pullers.cores=2, if the machine really has them.
name: merged-stream-starves-first
seed: 71
duration_s: 28
drain_s: 1
wall_limit_s: 150
store:
  nodes: 56
  shards: 100000
  data:
    - {range: [0, 3000], rows_per_shard: 100, value_bytes: [[900, 1.0]]}
    - {range: [3000, 100000], rows_per_shard: 1, value_bytes: [[120, 1.0]]}
  resolved_interval_ms: 1000
  scan_slots_per_node: 6
  initial_setup_ms: 10
  catchup_setup_ms: 4
pullers: {count: 1, cores: 1, memory_gib: 3, disk_gib: 3}
writes:
  - {id: orders, range: [0, 3000], changes_per_s: 2000, zipf_s: 0.7, txn_rows: 4, txn_ms: 20}
  - {id: shops, range: [3000, 100000], changes_per_s: 30000, zipf_s: 0}
subscriptions:
  - {id: invoices, range: [0, 3000], via: gateway}
  - {id: ledger, range: [0, 3000]}
  - {id: shop, count: 1550, range: [3000, 3062], stride: 62}
timeline:
  - {at_s: 1, do: pause_consumer, subs: [invoices], for_s: 0.01}
  - {at_s: 2, do: set_write_rate, stream: orders, changes_per_s: 55000}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: standing, window_s: [2, 28], stat: p99, under_s: 5, basis: promise}
  - {check: lag, subs: [ledger], window_s: [2, 28], stat: p99, under_s: 5, basis: report}
