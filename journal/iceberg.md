# Iceberg

## The problem

The file sink gave the trial's lake 4,183 files in 17 minutes, and a rule that each reader had to be taught. A lake wants tables of current rows. A part has 32 MiB, a table may have a billion rows, and a catalog commits one table at a time.

## The choices

| Choice | Alternatives, and why not |
|---|---|
| **The sink's own state is the commit, and the catalog only shows it** | With the position in each table's snapshot, a crash between two tables leaves them on both sides of a DDL, and each rule needs a case for a table that is ahead. REST's transactions are optional, and a folder has none. A staging branch costs two commits a flush, and still needs the state |
| **A reload is built out of sight** | Overwriting and sweeping, as for Redis, shows a mix of both. Here the swap is free, since a list that is stored need not be published |
| **Equality deletes, on the store's key** | Position deletes at each commit would suit every reader, but need an index of all the keys. The primary key as the identity would save a column, but fails for tables with none, for collations, and for clears, which are ranges of the store's keys |
| **Every file is sorted by that key** | A hash join of unsorted files needs the deletes in memory, 30 million of them after five minutes at the goal's rate, or a pass for each share of them |
| **Each window of 16 MiB gets its own sequence number** | One file a commit would need an external merge. Iceberg lets a snapshot's number jump, so a later window simply deletes from an earlier |
| **Compaction first turns deletes into positions** | Rewriting each touched file costs the whole table for a trickle of updates. This reads one column. A file is rewritten once a third is dead |
| **A tag for the compacted state** | Under steady writes the main branch always has newer deletes, so "once compacted" would never come. The tag's snapshot shares its manifests with main |
| **Expiry marks and sweeps** | Counting references needs a log that survives crashes, and misses what a dead writer left. A file's name has the number of its state, so a former owner's sweep is right too |
| **A rename, or a column with a default, is a rescan** | A renamed table could share its files, but catalogs grant access by folder. Format 3 has defaults, which few catalogs take yet. One flag now covers these, lost files and foreign writers |
| **Metadata is written here,** with hamba's Avro | iceberg-go 0.6.0 links 30 new modules and takes rows as Arrow. It was not tried |

## What was wrong at first

- **A sweep that forgave missing lists.** A former owner that slept past `retain` would have found its own list gone, marked nothing, and removed the live files. It was caught by reasoning, and has a test.
- **A chain that removes old links** gives a sleeper its number back. So each link is followed by a listing.
- **The namespace `_fairfeed`.** SeaweedFS refuses one that begins with `_`.
- **Spark does not pass its input on to Python,** so the tests' reader takes its queries from a socket.

## The size

It has 2,700 lines, where 2,000 were planned. About 700 are Iceberg's formats and catalogs, and 600 compaction and expiry.
