# OpenSearch, and verifying a copy that runs ahead

## The problem

The trial fed an index through a webhook and 29 lines of glue, and a wider `DECIMAL` took it from 19,966 documents to 984. The server has no transaction, takes one number as a version where ours is a pair, and forgets a delete after a minute.

## The choices

| Choice | Alternatives, and why not |
|---|---|
| **The version is the commit timestamp plus an offset for each epoch** | The timestamp alone fails after a seek back: the sweep's deletes outrank the rows that are replayed. A timestamp leaves three spare bits, too few for epochs. A script that compares pairs makes each write a read. Reading only after a conflict cannot see a delete's epoch |
| **The offset is in an alias's name** | In the state it is lost with the state, and every later write would then be dropped as old. The mapping's `_meta` cannot be compared and swapped |
| **An owner writes through its own alias** | The driver's model keeps deletes for ever. A large `gc_deletes` costs heap, and does not outlast a restart. Documents as tombstones show in every search. The suite runs with `gc_deletes` at 0 |
| **The alias has capitals** | From memory, `require_alias` does not cover deletes, and a versioned delete creates its index. No index can have such a name |
| **The state is one document** | Many could not be fenced together. It is rewritten at each flush, which suits hundreds of tables and not a million |
| **The sink maps the columns** | A dynamic mapping takes a `DOUBLE` of 1 for an integer, a decimal for text, and text that begins as a date for a date |
| **A watermark follows a refresh** | Otherwise it would speak of `GET` and not of searches |

Deletes wait for their checkpoint, or a row [could come back for a moment](bugs/deleted-document-returns-in-a-replay.md).

A trial by another model found that an `INT` which became a `DECIMAL` stayed mapped as `long`. The server cut the fractions off, searches were wrong, and `verify` agreed, since it reads `_source`. The sink now marks its own mappings, and stops when one no longer fits.

## Measured

`TestSearchRates`, with sysbench's rows, two connections and one shard, on cores that others kept busy. The sink's time runs from the command to the watermark, with a refresh each second for changes. The bare writer refreshes once. **The goal of 80% is missed.**

| | Snapshot | Changes |
|---|---|---|
| At first, 150,000 rows, a cold server | 31% | |
| With a flush each second and not five, and the refresh beside the rows. 200,000 rows, a load of 60, three runs | 63, 58, 61%, at 10,000 to 12,000 rows a second | 53, 57, 52% |
| The same with 500,000 rows, a cold server and a load of 130 to 190 | 32% | 64% |

The two changes were not timed apart. Given to the bare writer one at a time, the sink's fields, its versions with the alias, and the statuses in the answer each cost less than the noise, and all together 5% in the steadier of two runs.
So the gap is the sink's. The server's two writing threads were busy two thirds of the time: each flush drains the lanes and then waits for the state's own write. Storing a position behind the rows, with no drain, is the next step, and belongs in the driver.

## Verify

The rows run ahead of the watermark, and a deleted one leaves no trace. So the copy is read once into a tally, the store's changes from its checkpoint to the end of that reading are laid over it, and the result is compared as of then.
Leaving the changed keys out of both sides was the first plan. It needs them all in memory, and its counts of rows would be short.

The first version reported false differences in two runs of five, under writes. It read the changes with the comparison's own reader, which is `exact`, and such a stream may leave changes out.

## Under TPC-C and kills, with deletes held

`TestDestinationsOutlastTPCCAndKills -soak 20m` was run twice after that fix, at a load of 150 to 600 on 32 cores. **Neither run passed as a test:** in each, one restart of OpenSearch took over the five minutes that the test allows it. No comparison differed.

| Run | Kills of OpenSearch | Compared with MySQL |
|---|---|---|
| With Iceberg. It was stopped in its second comparison, since it could not end in time. The disk had been full | 2 | All four sinks after 5 minutes, 677,670 rows. Iceberg and `set=` after 10 |
| Without Iceberg: all 20 minutes, 76 DDLs, and a puller killed every 40 s | 6, and 17 and 18 of the two Redis servers | OpenSearch, `set=` and `del=` after each five minutes, 0.66 to 1.25 million rows |

A third run, on `ec4c6710` and with Iceberg, played all 20 minutes, with 76 DDLs and 10 kills of OpenSearch. Iceberg, OpenSearch and `set=` equalled MySQL after each of the four rounds, at up to 1.8 million rows, and `del=` after the first three.
**It too failed as a test:** our limit of 42 minutes ran out in that last comparison.

The rates were not measured again. Their workload has no delete.
