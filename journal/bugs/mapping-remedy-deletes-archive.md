# The remedy for a changed mapping deleted an OpenSearch archive's rows

**Found by** an independent model-run test of the sinks.

**How it showed.** `MODIFY zip VARCHAR` stopped the sink, whose error said to delete the index. That took the kept rows.

**Cause.** The driver let a conversion's rows stay, and only the first write found that the mapping could not.

**Fix.** The driver asks the store, wherever a table's rows come again, and sets them aside first.

The sink still stops, as a mirror does, and the same remedy now loses nothing. Deleting the index by itself would take the operator's settings and aliases. Storing each column's type was rejected, since a mapping outlasts a dropped column.

**Cost.** An archive asks about each index once more as it starts.

**Test.** `TestOpenSearch/remapped`.
