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

A row can still come back for a moment: a new owner repeats a put whose delete the server has forgotten, before it repeats the delete. Both are above the watermark. Netting the whole replay would end that.

## Verify

The rows run ahead of the watermark, and a deleted one leaves no trace. So the copy is read once into a tally, the store's changes from its checkpoint to the end of that reading are laid over it, and the result is compared as of then.
Leaving the changed keys out of both sides was the first plan. It needs them all in memory, and its counts of rows would be short.

The first version reported false differences in two runs of five, under writes. It read the changes with the comparison's own reader, which is `exact`, and such a stream may leave changes out.
