# The remedy for a changed mapping deleted an OpenSearch archive's rows

**Found by** an independent model-run test of the sinks.

**How it showed.** `MODIFY zip VARCHAR` stopped the sink, whose error said to delete the index. That took the kept rows.

**Cause.** The driver let a conversion's rows stay, and only the first write found that the mapping could not.

**Fix.** The driver asks the store at each definition, and sets the rows aside first.

The sink still stops, as a mirror does, and the same remedy now loses nothing. Deleting the index by itself would take the operator's settings and aliases. Storing each column's type was rejected, since a mapping outlasts a dropped column.

**Cost.** An archive asks about each index once more as it starts.

The first fix passed over a DDL that sends no rows again, and another such test lost the kept rows to `DROP zip` and `ADD zip VARCHAR`. Rows now go aside there too, and the sink reloads the table once its position is past the DDL.
Stopping at the DDL itself would never end: the replay from before it makes the former mapping again.
The new test also showed that the first fix could loop. A mapping still clashes once its rows have gone, so each list asked for another epoch. Only an index with rows now counts.

**Tests.** `TestOpenSearch/remapped` and `/readded`.
