# What an archive may destroy

## The problem

Independent model-run tests found 17 ways to lose, double or hide an archive's rows. No rescan can mend such a loss. Eleven were in the replica, which compared its table with the wanted one and took the difference for a DDL. New ids passed for a `TRUNCATE`, and a missing column for a `DROP COLUMN`. A seek, an adoption or a rule makes the same differences.

## The rule

**An archive destroys only what a DDL that it has seen has destroyed, and that it does not skip.** Everything else stays in place while it fits, and is otherwise set aside.

| Choice | Alternatives, and why not |
|---|---|
| **The source names the statement,** in `TableChange.removal` | The first plan was to derive it in the sink from the two definitions. But `TRUNCATE PARTITION`, an exchange and a reorganization into the same bounds look alike there, and so do a drop and a rename out of the rules. Only the puller knows that an id is unused and was never being filled. An unset field means "keep", so a puller of the last release can only make an archive keep more |
| **A truncated partition is still scanned** | Leaving the scan out would also have told the two apart. A mistake would then lose rows in every mirror |
| **The replica forgets what it has seen at a crash** | Storing it would add crash points. The stream repeats any DDL above the position, and forgetting errs towards keeping |
| **A replayed `TRUNCATE` or `DROP` sets the table aside** | Destroying is exact if the replay runs to its end. A second seek, or rules that have narrowed since, would leave the later rows nowhere. Keeping them in place would bring truncated rows back |
| **The drop that ends a swap is no removal** | By the letter it is a `DROP` that `--skip delete` does not skip, and it took every row that the archive had kept. A replica knows a swap by the names that its tables have had. The other sinks store no such history, so the source passes over the names that gh-ost and pt-online-schema-change give. A swap by hand took [notes in the catalog](archive-notes.md) |
| **A withheld column sets the table aside** | Leaving the column in place would show stale values beside fresh ones, and the writer would need columns that it does not write |
| **A table with additions is copied aside,** and others are renamed | A rename takes views and grants along |
| **A husk has a negative id, and a kept table its own** | Both were only "abandoned", so each was treated as the other. The stored definitions already differed in this way |
| **A destination that has recorded more skips stops the sink** | Going on with the union would leave `verify --repair` and the catalog believing in a mirror |

A table that leaves its name with its rows has *departed*, and [the next of that name does not go on in them](bugs/rotation-out-of-the-rules-overwrites-archive.md). Kafka [moves such rows aside too](bugs/rotated-table-overwrites-kept-records.md).

## Files

A reader must know where a reload has changed the columns, since an archive gets no `clear` there. Inferring it from two definitions failed on paper: a marker may sum up `DROP COLUMN` and `ADD COLUMN`, which then look like a conversion, and present rows would be read by the older columns. So the writer says `reloaded`. Files of the last release lack that, and read as they did.

Random histories of an archive in MySQL, PostgreSQL and Parquet, with kills, found two more cases. A seek back to before a conversion left the earlier definition as a dropped table's last, so a file now keeps its own columns then. And a table that a deleted subscription had kept stood in the way of a rename, so an archive that adopts sets it aside.

They also showed that [former partitions outlasted a `TRUNCATE`](bugs/former-partitions-outlast-truncate.md).

## Costs

A seek back over an `ADD COLUMN`, or a narrower `--columns`, sets a replica's whole table aside and loads it again. The table that is set aside also has the rows that were live. A table that is removed from the rules now stays in every archive.

## The oracle

The chapter "purges" of `TestEverySinkConforms` gives each deleted row a value of its own, and demands it once in some table after truncations, seeks, an online schema change, a conversion, a removal, an import, a restore and an adoption.
