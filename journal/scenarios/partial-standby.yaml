# Each link has room for about two fifths of a second copy, and a takeover with none is 8 s of the slots.
# For loopback with the same budget: --set pullers.link_mbit_s=0
name: partial-standby
seed: 1
duration_s: 60
drain_s: 30
wall_limit_s: 200
store:
  nodes: 4
  shards: 48000
  data: [{range: [0, 48000], rows_per_shard: 20, value_bytes: [[100, 0.9], [600, 0.1]]}]
  resolved_interval_ms: 1000
  catchup_setup_ms: 12
pullers: {count: 3, cores: 1, link_mbit_s: 30, flags: [--link-speed=30Mbit]}
writes:
  - {id: shop, range: [0, 48000], changes_per_s: 10000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: search, range: [0, 48000]}
  - {id: fraud, count: 6, range: [2000, 3000], stride: 7000}
timeline:
  - {at_s: 30, do: kill_puller, pullers: [0]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: lag, subs: [fraud], window_s: [30, 60], stat: max, under_s: 3, basis: goal}
  - {check: lag, subs: [search], window_s: [30, 60], stat: max, under_s: 5, basis: goal}
  - {check: lag, subs: all, window_s: [0, 30], stat: max, under_s: 3, basis: goal}
