# A slice's log goes with the slice

## The problem

A move or a drain threw a log away. So hand-overs waited up to three minutes for late readers, a former owner kept serving them however slow it was, and whoever was left read every shard's history from the store.
[At full size](at-the-cliff.md), the newcomer's watermark stood for 20 s after one drain.

## The design

[delivery.md](../docs/internals/delivery.md#other-pullers-logs) has the rules. `simulation.TestLogsThatAreLent` is their oracle, and `scenarios/late-readers-in-moves.yaml` counts the store's reads.
