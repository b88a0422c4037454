# Which write of a pipelined transaction counts

## The problem

A pipelined transaction can lock a key many times, and its last write counts. A commit carries the operation, and the value only up to 255 bytes.
So a long or an empty value must come from the right prewrite. The feed guessed which that was, and four guesses in turn gave a consumer a value that was never committed.

## What TiKV sends

Read in `components/cdc/src/delegate.rs`, at head and in 8.5.7.

| Fact | Consequence |
|---|---|
| A prewrite's `generation` is never filled in | Only the order of arrival tells two apart |
| A catch-up's prewrite can follow a newer live one | That order means nothing until the catch-up has ended |
| Since 6.2 a heartbeat of a long value is dropped (`finish_build`). Before, it came as a put with no value | In a supported release, a blank put is a real empty value. The feed took it for a heartbeat, and kept the earlier value |
| A registration's resolved timestamp never falls (`advanced_to`) | A late prewrite holds nothing back, so a shard can resume from shedding while a shed lock is open |

## The options

- **A blank put is a heartbeat.** That was the rule. It is wrong for an empty put after another, and a heartbeat of a shed lock then became an empty value.
- **A blank put is a value.** Right for TiKV as read, and the least code. It would rest on reading alone, and the stand-in sends blank heartbeats.
- **A prewrite that might not be the last leaves a gap.** Chosen. It is right for both stores, and on TiKV costs a read of history only for the rare cases themselves.

It is one rule in `assembly.Locks.Prewrite`, and `fairfeed_log_gaps_total{reason="ambiguous_prewrites"}` counts it.

## How it is tested

The feed's simulation now has rewrites, heartbeats, late prewrites and values of every length, among splits, merges, moves and sheds.

| Planted fault | Caught by |
|---|---|
| A blank put is ignored | 48 of 300 seeds of `TestSimulation` |
| A catch-up's prewrites are taken in order | 3 of those 300; `store/pipelined-in-faults.yaml` in 8 of 8 seeds, and its former version in 5 of 8 |
| A blank put replaces the value | The scenario, in 4 of 4 |
| A heartbeat stands for a shed lock | About one seed in twenty of `TestSimulationOfShedLocks`. The general simulation missed it in 3,000 |

The scenario then passed on 64 seeds of 64, on four-core machines, with 17,629 to 49,091 rows checked in each.
The official client cannot write an empty value, so only the simulation and unit tests have those.

## What we got wrong

The scenario's runs that never ended were blamed on writers waiting for each other's locks. Their stacks showed them waiting for the store: forty clients began with a burst of
2,560 transactions, and every leader change made them back off for seconds. One seed committed a single transaction. With six clients and quick hand-offs, each seed checks over 17,000 rows, and all must arrive.

The pullers added to that load. A shard with n old transactions asked after all of them n times. It now asks after each once.
