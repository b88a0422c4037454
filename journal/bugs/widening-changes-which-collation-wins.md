# A widening changed how a virtual column compared two texts

**Found by** a model's lead: MySQL had once refused to widen a column, with error 1267. Its test then showed wrong values too.

**How it showed.** A virtual column was `a = b`, with `a` in `latin1` and `b` in a collation that ignores case. A row had a character that `latin1` lacks, so the sink widened `a`. MySQL then gave 0 for `x` and `X`, under a watermark, where it had given 1.
With other pairs of collations, MySQL and MariaDB refused the widening, and so the row.

**Cause.** Where two texts meet, the one in the wider character set says how they compare. Once both were `utf8mb4`, either the widened one did or neither.

**Fix.** The sink reads each virtual column's and index's expression for the places where columns meet. A widened column that gives way at the source gets a `COLLATE` there, with the collation that wins.
We first left that out where the winner had the widened column's own collation. MySQL then refused `concat(a, b) = concat(c, c)`.

Only columns count as winners, so a widened column still outranks a `CAST(… AS CHAR)`. And if the result of a meeting is compared with bytes, the server may still refuse. Such forms are [now left out](widening-changes-virtual-values.md).

**Cost.** A table that was widened already, and has such an expression, is altered once more.

**Test.** `TestRules`, the group "collations". It takes the server's own answers before the widening for the source's.
