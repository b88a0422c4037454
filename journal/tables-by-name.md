# Following tables by name

A table's keys change under a subscription: `TRUNCATE` gives it another id, and a new partition adds one. Its rows also arrive before their schema is known, since changes run ahead of the watermark.
The options below were weighed on paper. Only the chosen ones were built.

## Where a subscription's keys come from

| Option | Cost |
|---|---|
| Each DDL is a change in place | A write to etcd and a new epoch for every DDL and subscription. An edit takes effect now, and a DDL at its own timestamp. The catalog remembers 100 edits |
| Follow all the ids that are not given out yet | No DDL moves any key, but a consumer's legs would carry the rows of new tables that it may not see |
| **The catalog has all of `t`, and the rules. A leg asks for the tables of a span of time** | Chosen. Positions, parts, seeks and exports work on keys as before, and know nothing of tables |

The catalog needed one new rule: a later position may owe rows that an earlier one of its session did not.

## How a stream's keys change

| Option | Cost |
|---|---|
| Run the merge again at each DDL | The simplest. But at ten DDLs a second no leg would live for over 100 ms, and every page under way would be lost |
| A second merge for each new table | They pile up, and joining two needs what a piece's successor already does |
| Legs that take new keys as they run | The watch, the cursors and the repairs all have fixed keys |
| **End only the pieces whose keys change, for all known DDLs at once** | Chosen. It is a recut, and the consumer sees nothing |

A DDL that brings rows, which is rare, does start all pieces again. That is unseen too, because nothing above it has been passed on.

## Where a schema change goes among the rows

Holding back only the tables that a DDL names would keep other rows flowing. Holding back all of them gives a simpler promise: a checkpoint just below the DDL, then the DDL, then the rest.
A replica then applies each DDL exactly once by committing it with its position. That was chosen. The others' rows wait no longer than their watermark does.

What is held is bounded in two steps. Pieces that have passed the limit stop reading. One that has not, as under an open transaction, must be read on, so when memory runs out everything above the limit is dropped and read again. [A disk now comes between](schema-changes-in-a-debt.md).

A change that shares its commit timestamp with a DDL is read with the new definition, where TiCDC uses the old one. TiDB keeps neighbouring definitions compatible, and one rule then serves changes and snapshot rows alike.

## Whether a new id has rows

| Option | Cost |
|---|---|
| Read the DDL's job | No real job has been published, and its arguments changed in 8.4 |
| Scan every new id | No watermark passes during a scan, so at ten a second none ever would |
| Ask the store for one key | A slot and 80 ms for each table on each puller, before any watermark |
| **An id is empty if no table has had it, and its table is new or truncated** | Chosen. Everything else is scanned |

"No table has had it" means that it is above TiDB's last id when the puller began to follow, and has not been seen since. So two pullers can disagree, but only by one scanning an empty table.
A truncated partition is scanned too: from the definitions alone it looks like one that was reorganized into itself.

## The definitions reach a stream as a leg

They could have been a call of their own, or have gone in each leg beside its rows. The first needs a second way to notice a frozen puller, and the second makes legs know of tables.
As the changes of one more merge they got failover, heartbeats and the dropping of repeats for nothing.
