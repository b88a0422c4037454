# The store keeps 3 s of history and honours a hold for 7 s more, and says nothing when a read comes too late.
# `absent` is away for 18 s, over a restart that empties the log. `slow` has a 25 s snapshot.
# `late` asks for changes that are gone already. Each gets OUT_OF_RANGE, never a gap. `brief` is back in time.
name: history-gone
seed: 21
duration_s: 27
store:
  nodes: 2
  shards: 2000
  data: [{range: [0, 2000], rows_per_shard: 20, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 4
  initial_setup_ms: 100
  history_retention_s: 3
  history_hold_s: 7
writes:
  - {id: shop, range: [0, 2000], changes_per_s: 4000, zipf_s: 0.9, delete_share: 0.1, txn_rows: 4, txn_ms: 20}
subscriptions:
  - {id: billing, range: [0, 2000]}
  - {id: absent, count: 2, range: [0, 500], stride: 500}
  - {id: brief, range: [1000, 1500]}
timeline:
  - {at_s: 1, do: create_subscription, id: slow, range: [0, 2000], start: snapshot}
  - {at_s: 2, do: kill_consumer, subs: [absent], for_s: 18}
  - {at_s: 14, do: kill_consumer, subs: [brief], for_s: 5}
  - {at_s: 16, do: restart_puller, pullers: [0], disk: empty}
  - {at_s: 22, do: create_subscription, id: late, range: [0, 500], start: past, ago_s: 20}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: served_or_error, subs: [slow], by_s: 15, basis: promise}
  - {check: served_or_error, subs: [absent, late], by_s: 24, basis: promise}
  - {check: recovered, subs: [billing, brief], by_s: 24, basis: derived}
  - {check: drained, subs: all, basis: derived}
