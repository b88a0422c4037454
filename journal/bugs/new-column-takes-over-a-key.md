# In MySQL a new column took a renamed one's place in its indexes

**Found by** following a lead: a keyless, partitioned table had stopped a replica with error 1089 after it gained the columns `_fairfeed_rowid` and `_fairfeed_partition`.

**How it shows.** The sink renames its own column, and adds the source's, in one `ALTER TABLE`. The primary key is then over the new column, which takes no NULL, and the sink stops at the next row. The same happens to any index if a seek joins the rename and the new column.

**Cause.** MySQL and MariaDB find an index's columns by their former names, and take the first match in the new order.

**Fix.** Such a column first moves aside, in a statement of its own, as one that takes another's name already did.

**Tests.** `TestRules`, "new columns of any type take them one after the other" and "a key stays with a renamed column whose name a new one takes".
