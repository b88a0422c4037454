# Columns and conditions

A fraud team may see orders and no card numbers, and a cache wants only the open ones. So `--columns` is a boundary of trust, and `--where` must leave a right copy. The options below were weighed on paper, and only the chosen ones built.

## Where rows are narrowed

| Option | Why not, or at what cost |
|---|---|
| In each leg | Would save the links between pullers too. But a leg's rows run ahead of the schema, so it cannot yet know which column an id is |
| In the reader's pipeline | Free for the pullers, but the Go client and gateways would get whole rows |
| **After a puller's merge** | Each part's whole rows pass through one puller, and a failure of that one is a new `Opened` |

A narrowed row stays in TiDB's format, with only the kept ids copied. So the client, the gateway and every sink decode it as ever, against a narrowed definition, and the puller decodes no kept value.
Copying what is kept, and not removing what is not, also drops the hidden twin that `MODIFY COLUMN` writes, and the checksum.

`go test ./internal/tidb/view -bench Narrow`, on one core of a busy 2.8 GHz Xeon, for rows of two integers in format 1, three runs: 196 to 211 ns a row for columns alone, and 559 to 621 ns with two comparisons.

On a backlog of 600,000 changes of eight columns, read by `consume`, a puller spent 0.7 to 0.8 s with no rules, 1.1 to 1.4 s to keep two columns, and 2.2 to 2.3 s with a condition that keeps every row.
The last was 2.5 to 2.8 s while the output began at half of the input's size and grew. Old rows are narrowed even where nobody reads them, which is the next thing to save.

## Names, and then ids

The first design made a view a function of the rules and one definition, so that no DDL needed a write to the catalog. The price was that `!ssn` said nothing of `tax_id`, and it let columns and rows out in four ways. [The lineage](lineage.md) replaced it.

A condition that no longer suits its table fails at the next row, and not at the DDL. The first design failed at the DDL, and had no way out: the position is then before the rename, where the corrected condition does not suit.
The test of that way out failed too, since `consume --ack` dropped its last acknowledgement at an error, and so replayed rows from before the rename. It now stores it.

A change in place uses the edit of `--add-table`, which is resolved at each stream's own position. A rescan was the smaller change, but it would have left rows of the old shape under the new definition until the edition.

## Comparing

Each family of types gives its values keys whose bytes compare alike, so there is one comparison, and `IN` is a map. TiDB's own expression code could not be used.
The weights of the three collations that ignore case are [MySQL's own](bugs/where-differs-on-common-letters.md).
`tables.TestConditionsPickTheRowsThatMySQLDoes` compares 3,000 random conditions with MySQL 8.4. Its first run differed in two ways, both for `TIME`, and the test now avoids them:
MySQL finds no time in an `IN` list that has `NULL`, and it rounds a constant to the column's digits. fairfeed compares the constant as written.
