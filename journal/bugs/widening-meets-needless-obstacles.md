# Five sound tables could not be widened

**Found by** an independent model-run test of the replicas' fixes.

**How it showed.** Each stopped the sink, or had a row refused:

1. An adopted table had one `utf8mb4` column, and a long `latin1` key.
2. A table with a long `latin1` key took the name of a widened one.
3. A `latin1` `VARCHAR(60000)` had 40,000 accented letters.
4. A row had a virtual value that was too long for its column.
5. In MariaDB, a `latin1` table had Chinese in an expression, or in the default of a `TEXT`.

**Cause.** In the same order:

1. A DDL that met such text widened every column.
2. Widenings were inherited by the columns' ids.
3. It became a `TEXT`, which has only 65,535 bytes.
4. The rewrite computed that value in a strict SQL mode.
5. That server reads such strings in the table's character set.

**Fix.** In the same order:

1. Only the column that the server names is widened.
2. The names must match too.
3. It becomes a `MEDIUMTEXT`.
4. A rewrite that only widens is lenient, unless it converts an `ascii` column, whose bytes it could alter.
5. Such a table's own character set is `utf8mb4` there.

**Cost.** Adoption takes an attempt for each column that was wider.

**Test.** `test/replicas.TestRules`, "an adopted column that is wider widens no other"; "a table that takes another's name does not take its widenings"; "a long widened string keeps its length"; "a virtual value that is cut short does not prevent a widening"; "a long string's default holds any script".
