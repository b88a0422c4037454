# Tables in the history check

Subscriptions by name had been compared with MySQL, and with random DDL, but never while processes failed and operators sought, changed and restored them. [The check](../docs/internals/history-check.md#tidbs-tables) now does that.
The options below were weighed on paper.

| Choice | Rejected | Why |
|---|---|---|
| Writers of its own, over the lab's encoder | The SQL front | That needs MySQL in every run, and has no `RECOVER` and no imports |
| | A scenario's tables | Their DDL has three kinds and one step, and their truth is the lab checker's |
| Each writer has its tables to itself, and settles each commit before the next | Settling doubts at the end, as for keys | A DDL's next step, and a backfill's rows, depend on the last outcome. Two writers still interleave their definitions |
| The same operators, consumers and checks of sessions as for keys | A second fleet | Every seek, restore and loss of etcd then applies to tables too |
| Subscriptions to keys leave out `m` and `t` | Putting those in the truth | Their clears and scans would need excuses in every check of keys. So tables' raw keys are still not judged under faults |
| Copies are compared after anything but changes | At every watermark | That was 76,000 comparisons in a small run, and `complete`, `genuine` and `ordered` cover the changes |

## That it can fail

`verify/typed_test.go` plants 27 faults in a correct record. These were planted in the real pullers, and played once each with seed 31. The check's own Go client was not changed.

| Fault | Broke |
|---|---|
| A converted column is taken for an added one | `replica` |
| A table that arrives with rows is not scanned | `replica`, `complete` |
| A dropped partition is not emptied | `replica` |
| Watermarks go on during an import | `unfed`, `replica` |
| A new id is read from 300 ms after its DDL | `complete`, `replica` |
| The same, with 20 ms | Nothing at first. Planted again in a later build, `complete` and `replica` |

So the judge sees that last fault, and it is the workload that needs luck. In the second run five new ids had a write within 20 ms, and none within 4. Such a write counts only if a stream's rules pick its table and no snapshot brings the row. The first run's record is gone.
`TestANewTableOrPartitionIsFollowedFromTheVeryNextTimestamp` needs no luck. It fails if a new id is read a single timestamp late, which the pipeline's own tests let pass.

## Subscriptions that are behind

The check passed on `f4bab5e9`, whose seeks and changes lose rows. It had four gaps, which the extra `behind` closes:

| Gap | Now |
|---|---|
| Operators acted on subscriptions that were about a second behind, and never on a paused one | They wait for two to five DDLs, after the parts have left one by one |
| A seek with no snapshot began an empty copy, of which little was asked | The copy goes on, and only rows whose last change was skipped are excused |
| A rescan that did nothing left a right copy | Its rows must come. This holds without the extra too |
| Imports came one at a time in each session, and named their tables | They overlap and are retried, with all five signs |

Imports that name no table are in only half of the seeds. Each makes young tables come again, which would mend what a seek has lost.
`all` lacks this extra, so that the seeds on record keep their workload. [The runs](history-runs.md#with-subscriptions-that-are-behind) have its results.

## What it found

- **Updates arrived as inserts.** The run that was to be the control of those planted faults broke `genuine`, as did all of them. Since `b30717c2`, a leg sent an empty old row in place of one that nobody had asked for.
  The Go client took that for none, if another puller had relayed it. `1d1cce83` removed that code, before any release. `TestAnUpdateStaysOneThroughAnyPuller` fails without it.
- **The stand-in lost long values.** A read of stored versions looked only at the first commit after a transaction's start, which a pessimistic one need not be. Streams then waited for ever, saying that "the store lacks the values of 6 commits". It took the `pessimistic` extra, small pullers and minutes of debt.
- **A current export could refill.** See [the runs](history-runs.md#with-tables-and-a-loss-of-etcd).

## False alarms

| The check demanded | But |
|---|---|
| A snapshot's row under the definition of its own timestamp | A page may be read before a schema change that keeps its rows, and sent after it |
| `SnapshotFinished` after each schema change with `snapshot` | A part that has none of those keys scans nothing. The manual promises only the watermark |
| A converted row, of a subscription with no snapshot, from the time of its rewrite | That is no change. It is owed from the step that shows the new column |
| A new edition for each added rule | One that is the last already changes nothing |
