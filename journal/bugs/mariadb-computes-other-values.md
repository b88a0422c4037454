# MariaDB computes other values for some virtual columns

**Found by** an independent model-run test of the replicas, and then by 18 expressions that were compared with the SQL front's MySQL.

**How it shows.** Under a watermark, `j->'$.a' = 10` is true for the string `"10"`, and `j->'$.a' > 5` is false for `"x"`. A product of two `DECIMAL(40,20)` has more digits.
Two expressions that compare literals alone differed too. There MariaDB used the table's collation, and which of the two TiDB agrees with is not known.

**Cause.** The store has no values for a virtual column, so each server computes its own. MariaDB has no type for JSON.

**Open.** Nothing was built, since no option is both complete and harmless.

| Option | Why not |
|---|---|
| Write the source's values | Only TiDB can compute them |
| Rewrite the expressions | It needs a parser of SQL, and a list of the differences, which nobody has |
| Leave out every virtual column that might differ | The upgrade would drop columns that readers use, and that are right for their data |

**Test.** `test/replicas.TestRules`, "a virtual column compares JSON as the source does", is expected to fail in MariaDB.
