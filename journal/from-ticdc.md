# Moving over from TiCDC

## The problem

Of five typical changefeeds, one moved whole. The others needed partitions by a column, Avro, an archive or other names, and every file had to be translated by hand. No TiCDC can be run here, so its layouts come from its manual and its source.

## Partitions

| Option | Verdict |
|---|---|
| Hash the chosen columns as Java's producer would | Every row changes partition at the move, so readers must drain first, and those with a state for each partition break |
| **TiCDC's own hash, whenever `partition` is given** | Chosen. It is the XOR of a few CRC-32s, and gives the five partitions that TiCDC's tests expect. With no `partition`, topics stay as released |
| `partition=ts` | Refused. A row's changes would be in several partitions |

The register already kept a name's first key, so that a row never leaves its records behind. It now keeps whichever columns were first hashed. That one rule covers a renamed, converted or dropped column, and an edited URI.

- **A column must be followed by its id.** The first plan demanded the URI's names, as TiCDC does. After a rename that cannot be mended: the stream starts again just before the DDL, where the new name does not exist.
- **A column that is dropped and added in one DDL** only overwrites the rows. They would have stayed in their former partitions too, so that DDL now deletes them first.
- **A refused update of a hashed column deletes the row.** The next update's previous value would point to a partition that never had it.
- **Moving a table to another topic by itself** was rejected. An edit of a URI would have emptied a topic that has readers.

Dispatchers are numbered parameters. A grammar inside one parameter would have needed a second kind of quoting for rules that have commas, colons and backticks.

## DDL messages

The store's definitions have no SQL. TiDB's history of jobs has, but its text names withheld columns and former tables. So the statements come from the MySQL replica's own comparison of two definitions, at 130 lines. The oracle is a MySQL that runs them and must end with the source's tables, through random DDLs.

Two guesses were wrong. A converted column has a new id, so the first statements dropped it and added another. And for readers of events, a truncation and a conversion had the same flags, since `old_rows` was set on every change.

`ddl` is off by default because Flink fails on those messages. `from-ticdc` turns it on.

## Avro

A key begins with its schema's id, and compaction compares bytes. TiCDC's key schema has defaults and the table's order of columns, so `SET DEFAULT` gives every row a second key. For readers of events we write TiCDC's exactly. For copies the schema has only what a table's address has. Storing the id in the register was the alternative, and would have cost a request for every quiet table.

Two libraries, hamba's and LinkedIn's, read every type. The registry is a mock with hamba's check of compatibility. It refused two fields of one name, so the tests did not show that a lenient registry takes them, and that fastavro then keeps only the last. The sink now checks that itself.

## Signing in

OAuth is `golang.org/x/oauth2` against Apache's broker, with a mock issuer. AWS's own SDK could not be built, since the module proxy refuses `aws-sdk-go-v2/service/signin`. minio-go, which the bucket already uses, has the roles of EC2, ECS and EKS, and no profiles or SSO.

A process's own role needs `--sink-aws-role`. Without that flag an upgrade would have let whoever creates a sink sign requests as the machine. MSK's mock checks whose key signed, and not the signature.

## The translation

It lists what it knows to be harmless, and refuses the rest. Four things were not literal:

| TiCDC's | Becomes | Or else |
|---|---|---|
| `!db.table` | `-db.table` | Every new table would wait |
| A selector or a condition | That, and `new_tables` | The same |
| Any Kafka sink | `readers=events` | An added column would repeat old orders as inserts |
| No checkpoint | A snapshot, and no `adopt` | Starting now, as TiCDC does, leaves a gap in silence |

A condition is taken only if all four events have it, and as `(…) IS NOT TRUE`, since `NOT` would also drop the rows for which it is NULL. Routes with Kafka are refused: TiCDC chooses topics by a table's own name.

Of 104 variants of the five files, none was misread but the empty one, which followed every table, and is now refused.

## What keeps the package large

The aim was 4,500 lines with all of this in. No run of five lines is written twice. What is left to delete is behaviour that a release has, each with its tests:

| Behaviour | About |
|---|---|
| Finding how rows were hashed after the register is lost | 170 lines |
| A reading of a topic that outlives its process | 190 |
| Taking over raw keys under another schema's name or spelling | 190 |
| Topics that an earlier release began with no snapshot | 120 |
| Parts that share their fetches | 110 |
| Brokers that give topics no ids | 90 |
| The register's first format | 90 |

The sink still asks the catalog who follows which keys, and what is owed. Those answers are needed between two of its own reads of a topic, so a driver could only pass them through.

A later aim was 4,700 lines, so that this package and `tidb/view` together would be 2,000 shorter. Reading all 5,534 found about 120 that were written twice or that the driver could decide: two searches for a key's form, two loops that glance at a partition, and the asking for a scope.
Of the table above, checkpoints and topics with no snapshot are themselves required, and brokers with no ids and schemas' names have reproductions and released docs. Dropping the other three would leave about 5,030, and break sinks that were paused under the first format or have lost their register. So none was dropped, and [the sink's own producer](blocks-and-ddls.md#kafkas-own-producer) then added 360.
