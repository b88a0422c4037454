# Nothing is written and nothing is scanned, so no other event can wake the scheduler.
# One leader change is the only work, and it is done at once.
name: idle-leader-change
seed: 16
duration_s: 12
store:
  nodes: 3
  shards: 300
  data: [{range: [0, 300], rows_per_shard: 10, value_bytes: [[100, 1]]}]
  scan_slots_per_node: 1
subscriptions:
  - {id: billing, range: [0, 300]}
timeline:
  - {at_s: 5, do: change_leaders, range: [0, 300], shards: 1}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: all, stat: max, under_s: 5, basis: promise}
  - {check: retry_rate, per_shard_per_s: 5, basis: derived}
  - {check: drained, subs: all, basis: derived}
  # Sooner than the check for silent shards would come to the rescue.
  - {check: task_wait, under_s: 0.5, basis: goal}
  - {check: lag, subs: all, stat: max, under_s: 1, basis: goal}
