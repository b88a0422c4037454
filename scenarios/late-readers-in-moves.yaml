# Three readers fall over a minute behind, by 10 MB/s, which is mostly on disk. Half of the keys have no other reader.
# Meanwhile a puller joins, and two others drain for good. The store is asked for none of that history.
name: late-readers-in-moves
seed: 80
duration_s: 110
store:
  nodes: 6
  shards: 12000
  data: [{range: [0, 12000], rows_per_shard: 40, value_bytes: [[500, 1]]}]
  history_hold_s: 600
pullers: {count: 3, memory_gib: 0.5, disk_gib: 2, flags: [--hot-standby=no]}
writes:
  - {id: shop, range: [0, 12000], changes_per_s: 20000, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}
subscriptions:
  - {id: prompt, range: [0, 6000]}
  - {id: stalled, range: [0, 12000]}
  - {id: gone, range: [0, 12000], pieces: 50, cover: 0.3}
  - {id: merged, range: [2000, 10000], via: gateway}
timeline:
  - {at_s: 2, do: pause_consumer, subs: [stalled], for_s: 65}
  - {at_s: 2, do: kill_consumer, subs: [gone, merged]}
  - {at_s: 40, do: add_puller, pullers: [3]}
  - {at_s: 62, do: stop_puller, pullers: [0]}
  - {at_s: 66, do: restart_consumer, subs: [merged]}
  - {at_s: 70, do: stop_puller, pullers: [1]}
  - {at_s: 90, do: restart_consumer, subs: [gone]}
pass:
  - {check: safety, subs: all, basis: promise}
  - {check: scan_cap, basis: promise}
  - {check: lag, subs: [prompt], stat: p99, under_s: 5, basis: promise}
  - {check: history_reads, under: 1, basis: derived}
  - {check: recovered, subs: [stalled, merged], by_s: 85, basis: derived}
  - {check: recovered, subs: [gone], by_s: 105, basis: derived}
  - {check: drained, subs: all, basis: derived}
  - {check: puller_limits, basis: derived}
  - {check: lag, subs: [prompt], stat: max, under_s: 2, basis: goal}
