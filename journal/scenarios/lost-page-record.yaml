# A node dies with pages that it could not report, since placement is away. No shard waits long for its first page.
name: lost-page-record
seed: 1
duration_s: 40
drain_s: 5
store:
  nodes: 3
  shards: 300
  data: [{range: [0, 300], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 200
  failover_s: 1
writes:
  - {id: shop, range: [0, 300], changes_per_s: 100}
subscriptions:
  - {id: search, range: [0, 300]}
timeline:
  - {at_s: 1, do: create_subscription, id: analyst, range: [0, 300], start: snapshot}
  - {at_s: 3, do: kill_placement, for_s: 1.5}
  - {at_s: 4.3, do: kill_node, nodes: [0, 2], for_s: 2}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: live, subs: [analyst], by_s: 25, basis: derived}
  - {check: task_wait, under_s: 24, basis: derived}
