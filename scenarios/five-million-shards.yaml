# Tenfold's five million shards, nearly quiet, on one machine with 32 GiB. It finds what grows with
# the number of shards. Catch-ups cost no slot time, so the start is bound by CPU alone.
name: five-million-shards
seed: 31
duration_s: 45
wall_limit_s: 600
store:
  nodes: 6
  shards: 5000000
  data: [{range: [0, 5000000], rows_per_shard: 2, value_bytes: [[100, 1]]}]
  resolved_interval_ms: 1000
  scan_slots_per_node: 60
  catchup_setup_ms: 0
pullers: {count: 1, memory_gib: 8}
writes:
  - {id: shop, range: [0, 5000000], changes_per_s: 1000, zipf_s: 0}
subscriptions:
  - {id: everything, range: [0, 5000000]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
