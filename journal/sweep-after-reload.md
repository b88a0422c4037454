# A reload overwrites first, and sweeps afterwards

## The problem

Widening a `DECIMAL` took a search index that a webhook fed from 19,966 documents to 984, until the table had come again. The stream sends the `clear` first, and the sink passed it on.

By [the readers' rule](readers-rule.md) a clear spares later versions, so it commutes with everything. It may come at any time before the next watermark. The only hard part is not to lose one that waits: a webhook stores nothing of ours, and the stream tells of a DDL only once.

## Where the waiting clear is kept

| Option | Verdict |
|---|---|
| Acknowledge nothing until the reload ends | A crash loses all progress, and GC is held meanwhile |
| In the catalog's head | Right, but seeks, divisions, exports and imports must each carry it, its size has no bound, and each DDL writes to etcd |
| In the position | The catalog keeps only the timestamp and the owed keys of an acknowledgement, and a seek replaces it |
| **Nowhere: clear each key just before the position that no longer owes it** | Chosen for webhooks. Whatever carries owed keys then carries the clears too |
| **In the destination** | Chosen for [keyed ones](sink-driver.md). A sweep there reads all of a table, so it must be one, and not one a second |

A new owner takes every owed key to await a clear, and does not know its version. None is needed: each owed row comes as of the stream's start or later, so that timestamp will do. The cost is some needless clears after a restart in a first snapshot.
The first plan had the pullers repeat those clears. The sink can work them out from the acknowledged position, so the stream did not change.

## What still clears first

| Case | Why |
|---|---|
| `transactions=true` | Its sequence numbers let a receiver keep no versions, and the released manual allows that |
| `--where` | The ranges would end at the keys of withheld rows, which is why [positions are sealed](sealed-positions.md). Sweeping whole tables needs the first clear's version, or a position that gives up its progress |
| A DDL that gives the rows other ids | A position does not owe ids that are gone, so a crash would lose their clear. Keyed destinations do overwrite first there |
| New rules that may withhold something | It must go at once |
| During a rolling upgrade | An owner of the last release would not take up the clears that wait |

## Checks

`TestAReloadTakesOnlyTheStaleRowsWhateverInterruptsIt` plays 500 seeds of crashes and epochs, and the conformance suite counts a receiver's rows at each request.
The suite did not notice when the new owner's clears were taken out: its table is so small that the DDL is not acknowledged before its rows. `TestAWebhooksReloadOutlastsATakeover` does.
The receiver of the older tests applied a clear to rows of any version. It now goes by version, but for whole transactions.
