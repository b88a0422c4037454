# A Kafka sink deletes only what it wrote

## The problem

Readers of canal-json and Debezium take no notice of a truncation, so the sink deletes each row by name. It finds the names by reading its topic back. A topic that began with no snapshot, as after TiCDC, lacks the rows that its readers already had.

The last design read those *inherited* rows from the store when they first had to go. Each way for the store to forget one then needed a mechanism: a list of skipped deletes in the register, a hold on the former position, the former rules, a copy of the list at a move, and redacted deletes. That was 1,300 lines, ten fixed bugs, one of them a leak, and [five cases](bugs/topics-readers-keep-unknown-rows.md) that stayed wrong. It also guessed that readers keep copies, and so [repeated old orders](bugs/old-rows-announced-as-new.md) to those who do not.

## The rule

A topic whose readers keep copies and take no notices has had every row that they hold. The operator chooses between one scan and `readers=events`.

The oracle is a reader who has a right copy from elsewhere, and goes on with the topic. Whenever the sink has caught up, that copy equals the database. A refusal or a stop counts only if its printed remedy works.

The scan must be **exact, and as of a time that the readers have reached**. Then each of their rows is in it, or comes as a later change.

| Option | Verdict |
|---|---|
| Scan by default | Right for copies, but it repeats every old order to readers of events |
| `readers=events` by default | Copies go wrong in silence |
| Scan each earlier release's topic at the upgrade, as the design review proposed | It sends old rows that nobody asked for |
| A rolling scan, or `--rescan-table`, as the remedy | It reads a table as of now. A truncation that is waiting has taken the rows by then |
| Let the sink decide alone, by its register | It learns of a seek forward or a removed table too late, when the history or the rules for the scan are gone. To keep those is the old design |
| Let the catalog decide alone | An earlier release recorded only that *something* was skipped. A topic with a snapshot and one seek forward would be asked for a scan that it does not need |
| **The catalog refuses requests, and the sink stops at DDLs** | Chosen. One state in the head says which. A sink whose register has no inherited table tells the catalog so |

A topic of raw keys has no register. If an earlier release sought it forward, it is asked for one needless scan.

The first draft ended the danger when the scan was *asked for*. A seek in mid-scan then lost the same rows, so there is a state for a scan under way.

## Readers of events

The scans that DDLs cause are made for copies. Three places could leave them out:

| Where | Verdict |
|---|---|
| The sink drops their rows | The store is still read, and the watermark waits. After a restart the sink cannot tell them from a requested snapshot |
| The puller that describes the DDL | It does not know how far the stream is. `ADD PARTITION` in mid-snapshot moves unread rows to new ids, and they would never come |
| **The stream, as it reaches the DDL** | Chosen. It first sends what it owes of the ids that the DDL ends, and then spares the scan |

The first version asked the acknowledgements whether another part owed the rows, and [repeated them](bugs/moved-rows-repeat-for-events.md) when those could not tell.

An import's scan stays, since its rows are new and no change brings them. If the table already had rows, they come again with them.

## What it costs

A move from TiCDC costs readers of copies one scan. A copy that was wrong at the start stays so, as does one that follows a move after a seek has skipped its deletes.
