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

- **An idle table that somebody removed** stayed missing under a moving watermark, until its next write. Each is now inspected at every sixth flush.
- **A column named `_file`** broke Spark's `SELECT *`. Reserved names get a further `_`.

## What a second look changed

[The bugs](bugs/README.md#iceberg) had three roots: publication was neither fenced nor checked, a sweep took what it could not read for absent, and the sink knew only two catalogs.

| Choice | Alternatives, and why not |
|---|---|
| **Load, list the states, commit** | Comparing checkpoints fails after a seek back, and for a drop. Asking etcd misses a successor in another cluster, and would stop commits while etcd is down |
| **A reload's snapshot has no parent** | Entries for the removed files would give a changelog with no break. But the current snapshot would then lead to withheld rows and their bounds, and the sink would have to read whatever a stranger had left |
| **A file's number is judged against the last state** | Numbering the states by the clock would outgrow the integer of a Hadoop catalog, whose versions now begin at that number |
| **The state keeps format 1** | A flag for "never offered to the catalog" would not have freed the sinks that are stuck already |

Dating the tag's snapshot by its rows was the first idea for joins, and is not enough: from memory, catalogs built on iceberg-rust refuse a snapshot that is a minute too old.

These differences from the specification, and these suspicions, are left:

| What | Why |
|---|---|
| Every operation is `overwrite`, so a read of appends alone gives nothing | A compaction shares its snapshot with new rows. Calling the others `append` would give such a reader only some rows |
| A manifest's header calls its schema 0 | The catalog numbers a schema only later. Readers use the schema beside it |
| A catalog's `overrides.uri` is ignored if it names another host | It would get the token. A URI that names that host does the same |
| A tag that is made between a load and its commit can go with an expiring snapshot | The protocol can assert only names that are known |
| A branch's own retention is ignored, but for its age | Its last snapshot stays |
| A partition field or a sort order that somebody adds can spoil the metadata once the source drops that column | Not run. By reading it gives an error and no wrong rows, and a drop of the table mends it |
| PyIceberg fails a filter on a column that was widened to `long`, and `inspect.entries()` | Both are errors, and the specification allows what the sink writes |
| The merge of keys reads up to 32 files whatever their size | It holds one column of each, by estimate 40 MiB for a large narrow table. Not measured |

## Measured

One run each, on cores that others kept busy (a load of 55 to 230 on 32), to a local folder. The process both pulls and writes. Rows have 200 bytes, and `verify` found each copy equal.

| | Goal | Measured |
|---|---|---|
| `BenchmarkIcebergLag`: 100,000 random changes a second to ten million rows, for two minutes, with the defaults | 30 s | Median 5.6 s, worst 10.8 s, on 1.8 cores |
| `BenchmarkIcebergSnapshot`: rows for a second of CPU | 1,200,000 | **199,000.** It took 288,000 a second on three cores |
| A bare writer: the Parquet library alone, with those rows ready in memory | | 661,000 a second on one goroutine |
| `BenchmarkUpdates`: two million rows of two columns, each updated once | | 385,000 written a second, and 138,000 compacted |

**The snapshot's goal is missed six times over,** and is beyond the library by itself there. In the profile the Parquet writer has 26%, of which 11 points are copying values into its runs. Sorting has 12%, decoding 8%, converting 6%, the sink's stream 12%, and pulling most of the rest.
No one step is large. To come near, rows must go from their stored bytes straight into a column's page, and pages of a scan, which are sorted already, must be merged and not sorted.

Compaction has little slack at the lag's goal if every row is rewritten, and the two minutes do not show that it keeps up for hours. It reads each row group's keys with one request, in turn, so on a distant bucket it will be slower still. No bucket was timed.

`TestDestinationsOutlastTPCCAndKills -soak 20m` played TPC-C with 76 DDLs and bulk statements, and killed a puller every 40 s. SeaweedFS was killed 17 times, OpenSearch 9 and Redis 19. After each five minutes, Spark, a search and Redis gave exactly MySQL's rows: 0.8 to 1.5 million.

Iceberg 1.12's own `CatalogHandlers`, behind a few lines of HTTP, took the commits of ten DDLs with no complaint. They later took staged creates and expiry, for tables that `5f0f7990` had begun. No hosted catalog was tried.

## The size

It has 2,700 lines, where 2,000 were planned. About 700 are Iceberg's formats and catalogs, and 600 compaction and expiry.
