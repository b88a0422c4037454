# A SQL front for the stand-in

No TiDB could be had. Tables were tested only against rows and DDL that the tests made up, with integer columns, and by the decoder's own author.
A real SQL engine gives two things that such a test cannot: any client's workload, and a `SELECT` to compare with. [The manual](../docs/internals/lab-sql.md) describes the result.

The encoder, `lab/tidbenc`, was written from the format's description by a model that had not yet seen the decoder. The two agreed on every type and both formats at the first run.
That shows that the description has one meaning, and not that it is TiDB's.

## Options

The figures for the first two are from a throwaway trial, which was not committed.

| Option | Modules, and size in the lab | Why not, or why |
|---|---|---|
| go-mysql-server, embedded | 10, 56 MB | It failed 8 of 38 files that MySQL runs |
| MySQL, read with Vitess's packages | 9, 18 MB | It skips a row's partition, gives JSON only as text, and cannot parse DDL under `ANSI_QUOTES` |
| **MySQL, with its log's files read directly** | 2, 1.2 MB | Chosen. Both modules are the driver's. A first build takes about 6 s more of CPU, and `fairfeed` links none of it |

MySQL's log lacks definitions, and the rows that DDL or a cascade changes. A proxy that held clients at each DDL could have asked MySQL itself, but would miss DDL inside procedures. So a second MySQL replays the log, and is held at the bridge's place in it.

- **Rows come from the replica through its own log,** by an insert into a `BLACKHOLE` table. One decoder then serves both. The text of a `SELECT` rounds `FLOAT`, and loses the types inside JSON.
- **Sort keys come from `WEIGHT_STRING`,** so the lab has no tables of collations.
- **Statements are only cut into words.** The replica gives the result, and the words give just the names, renames and `NONCLUSTERED`.
- **The bridge keeps a copy of every row.** That gives hidden row ids, and turns a cascade into a comparison. It adds 1 GB to the store's 2.3 GB for a TPC-C warehouse.
- **A session's transactions keep their order.** The trial let any independent ones overlap, and wrote no index entries, and reached 8,200 a second on six cores. This reaches 790 on three, and 220 for one client. A SQL file should land as it was written, so that cost was accepted.

## Wrong guesses

- `information_schema` looked like enough for defaults and members. It has `?` for a character of four bytes, and cuts a binary default at its first zero. The bridge inserts into a temporary copy of the columns instead.
- An expression index's hidden column was expected to be absent from the log. It is counted, and is in some rows.
- A `YEAR` default of zero came out as 2000, which looked like the decoder's fault. The front had spelled it `0`, which does mean 2000.
- The first random SQL crashed the replica, at an InnoDB assertion, in an update of a table with an expression index and no primary key. Four small cases did not repeat it. The random test now makes no such index, and two SQL files cover them.

## What it found in the product

| Bug | Found by | Fix |
|---|---|---|
| A copy that filled old rows from `original_default` had `4.2` for `4.20`, and an unpadded `BINARY` | SQL files with added columns | A schema change has each added column's `added_value`, from the decoder |
| Dropping a stream's last table ended it with "history at 0 is gone", in seven runs of ten | `other-databases.sql` | The key that stands in for no tables starts at the drop |
| Each part of a subscription heard of only some schema changes, and so missed whole tables | Random SQL, at its first comparison of two parts | A leg of schemas is not divided by hash |

TiCDC's published Debezium sample has one row of 51 columns. Through the front, `consume` gave the same 51 values, once they were converted to Debezium's units. That sample is not ours, so no test holds it.
