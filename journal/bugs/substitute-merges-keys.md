# Substitutes made one row of several keys

**Found by** an independent model-run test of suspected bugs.

**How it showed.** With `substitute=true`, the keys 2024-04-00 and 2024-05-00 became one row in PostgreSQL, under a watermark.

**Cause.** Every date that no calendar has became `-infinity`, and every NUL U+FFFD, in keys too.

**Fix.** In a key only the zero date has a substitute, so that no two share one. Other such rows are refused. If one changes that an earlier release has written, the sink cannot tell whose row it has, and asks for a snapshot.

**Cost.** Such a key is refused even if nothing collides with it. To know that, the sink would have to store the original.

**Test.** `test/replicas.TestRules`, "substitutes merge no keys, and outlive no row".
