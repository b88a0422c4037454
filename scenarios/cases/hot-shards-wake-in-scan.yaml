# One puller after another freezes during a scan, and then registers both of its copies anew. That lasts past the
# five seconds for which a fault excuses the cap. Four shards are as hot as Larkspur's hottest, and must not wait in a crowd.
name: hot-shards-wake-in-scan
seed: 5311
duration_s: 100
drain_s: 30
store:
  nodes: 2
  shards: 24000
  data:
    - {range: [0, 24000], rows_per_shard: 20, value_bytes: [[2000, 1]]}
  resolved_interval_ms: 1000
  initial_setup_ms: 80
  catchup_setup_ms: 6
  scan_mib_s_per_slot: 21
  scan_mib_s_per_node: 84
  catchup_waits_for_backlog: true
  stream_timeout_s: 3
pullers: {count: 3, cores: 2, memory_gib: 2}
writes:
  - {id: shop, range: [0, 24000], changes_per_s: 500, zipf_s: 0.5}
  - {id: hot1, range: [1000, 1001], changes_per_s: 700, zipf_s: 0}
  - {id: hot2, range: [3000, 3001], changes_per_s: 700, zipf_s: 0}
  - {id: hot3, range: [17000, 17001], changes_per_s: 700, zipf_s: 0}
  - {id: hot4, range: [21000, 21001], changes_per_s: 700, zipf_s: 0}
subscriptions:
  - {id: search, range: [0, 24000]}
timeline:
  - {at_s: 15, do: create_subscription, id: analyst, range: [4000, 16000], start: snapshot}
  - {at_s: 16, do: pause_puller, pullers: [0], for_s: 10}
  - {at_s: 44, do: pause_puller, pullers: [1], for_s: 10}
  - {at_s: 72, do: pause_puller, pullers: [2], for_s: 10}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: standing, stat: p99, under_s: 5, basis: promise}
