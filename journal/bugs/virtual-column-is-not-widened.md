# A virtual latin1 column showed `??` under a watermark

**Found by** an independent model-run test of the replicas' fixes.

**How it showed.** The column was added after the one that it reads had been widened, or it read a `utf8mb4` one. With a unique index, two different texts collided.

**Cause.** Virtual columns were widened only along with a refused row. For their own text the server refuses nothing, or gives an error that the sink gets past in a lenient SQL mode.

**Fix.** The definition decides. A virtual column is widened if it reads a widened one. A `latin1` one is also widened if it reads JSON or a larger character set, or has such text in its expression.
That TiDB shows the text follows from its `latin1` being unchecked. No real TiDB was asked.

**Cost.** Such a column is widened even if no row needs it, once at the upgrade.

**Test.** `test/replicas.TestRules`, "a virtual column is as wide as the widened one that it reads"; "a virtual latin1 column holds what its expression gives".
