# A replica's parts waited for each other's locks, 50 s at a time

**Found by** a model-written test that deletes and inserts rows of small tables, with `parts=3`.

**How it showed.** In MySQL and MariaDB the sink committed about once a minute. No row was wrong.

**Cause.** Both servers scan a table that is small beside a `DELETE`'s list of keys, in spite of `FORCE INDEX`. The scan waits for a row that another part has written, and that part commits only with this one.

**Fix.** These are the plans that `EXPLAIN` gave for a table of six rows:

| Statement | MySQL 8.4 | MariaDB 10.11 |
|---|---|---|
| `FORCE INDEX`, with or without `max_seeks_for_key = 1` | Scan | Scan |
| No hint, 3,000 keys | Scan | Scan |
| The hint `INDEX` | **Lookups** | Scan |
| `DELETE FROM t WHERE (a, b) = (1, 1)` for each key | Not tried | Scan, with no possible key. This was the first fix |
| `DELETE t FROM t`, with the same condition | Not tried | **Lookup** |

Whatever else makes parts collide now costs a second: they wait no longer for a lock, and one part then writes alone for 20 s.

**Test.** `TestReplicas`, in "a delete waits for no other row's lock" and "repairs and operations amid changes".
