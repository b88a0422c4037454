# MariaDB computed other values for some virtual columns

**Found by** an independent model-run test of the replicas, and then by a model-written comparison of 696 expressions in MySQL 8.4 and MariaDB 10.11.

**How it showed.** Under a watermark, `j->'$.a' = 10` was true for the string `"10"`. We had taken it for a matter of mixed JSON and wide decimals, but about a sixth of the 696 differed on some row:

| Expression | MySQL | MariaDB |
|---|---|---|
| `n INT AS (j->'$.a')`, of `"10"` and of `true` | 10 and 1 | 0 and 0 |
| `CAST(at AS DATETIME)`, of 07:08:09.5 | 07:08:10 | 07:08:09 |
| `GREATEST(s, i)`, of `'abc'` and 1 | `abc` | 1 |
| `UNIX_TIMESTAMP('2040-01-01')` | 2208988800 | NULL |
| `REGEXP_LIKE(s, 'b')` | A value | No such function, so the table could not be made |

**Cause.** The store has no values for a virtual column, so each server computes its own. The sink gave MariaDB any expression.

**Fix.** MariaDB gets a virtual column only if each of its operations, on those kinds of value, is in a list of those that agree. JSON and text that go into a number are converted as MySQL does. Any other column is left out, as all are in PostgreSQL, so a reader gets an error and no wrong value.

| Other choice | Why not |
|---|---|
| Write the source's values | Only TiDB can compute them |
| A list of what differs | Each round of comparisons found more |
| A list of functions, with no kinds | Most differences are in conversions, and not in functions |
| Stop the sink | The table's other columns are right |

**What failed.** The first list came from the 696 single calls. Three rounds of 2,500 to 15,000 random nested expressions then struck out `INET_ATON`, `LIKE` on numbers, a cast of a negative number to unsigned, a mode or a length that is no constant, and formats of a zero date that need a calendar.

**Limits.** MySQL stands in for TiDB here, and where those two differ nobody has compared them. Text that spells a number beyond any type, such as `1e32040`, goes into a number as 0 in MySQL, and as the largest in MariaDB. A strict source refuses that row, and TiDB's lenient value is not known.

**Cost.** An upgrade drops such columns from MariaDB, even where they were right for the data.

**Tests.** `TestMariaDBGetsOnlyTheExpressionsThatItComputesAsMySQLDoes` in `test/replicas`, which takes `-expressions` and `-expression-seed`, and the two cases of `TestRules` on a virtual column's values.
