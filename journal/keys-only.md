# Keys only

A cache that only invalidates received 961 KB of values for 61 KB of keys. TiKV can scan without values, but its feed always has them.
The danger is an empty value that passes for a real one. Except where there are figures, the options were weighed on paper.

## Where values are left out

| | Chosen | Rejected |
|---|---|---|
| A snapshot of raw keys | `KvScan` with `key_only`. The leg strips its pages all the same, so it can share a scan that has values | |
| Changes of raw keys | In the leg, at the one point that every message passes, so the log, history and refills need not know | A second, stripped form of each block of the log. Stripping takes 59 to 66 ns a change (`BenchmarkWithoutValues`, on a busy machine), so Larkspur's ten caches would spend 0.05 of a core on it. Each key has about two such readers, so sharing would save half of that, and take memory from the log |
| Tables | As a rule for columns, [after a puller's merge](columns-and-where.md) | In the leg, whose rows run ahead of the schema |

A table's snapshot skips values only if its key gives back the whole primary key. That excludes a key that is not clustered, a prefix of a column, and all text: a key has only what the collation compares, and even `utf8mb4_bin` drops trailing spaces.
The leg and the merge decide this by the same function of the definition, and TiDB lets no DDL alter a clustered key in place. With `--where` no table skips them, since a rename can bring any under a condition.

## What we missed at first

An update of a primary key that is not clustered is one put of one row. With just the new row's key, a cache never heard of the key that was given up.
A delete and an insert would have had one store key and one timestamp, which every consumer takes for a duplicate. So such an update always has its previous primary key.

## Sinks

Files and databases are copies, which `rows.sql` and `verify` read as the rows. They refuse, and `--columns` gives a table's copy just its key. So does Debezium for raw keys, whose `after` claims to be the row.
A Kafka record cannot lack a value, since that is a tombstone, so it has an empty one and a header.

## Earlier releases

`9638e84` ignores fields that it does not know. It would send whole rows for a stored keys-only subscription, and raw rows of every table for one that names tables.

| Option | Why not, or at what cost |
|---|---|
| Raise the catalog's format at the upgrade | The first new puller would stop all the others, and nobody could go back |
| Mark the one record | An earlier puller takes it for damage, and skips it |
| **Raise the format just before the first one is stored** | Earlier pullers then exit with the reason, and it does not fall again |

The first attempt raised it only if the record was still as this puller had read it at its start, and passed its test. With a real `9638e84` beside it, which adds a field to that record, nothing was raised, and that puller served the values.

That release's command also drops unknown fields from an export, so the pullers refuse it one while there is such a subscription.
