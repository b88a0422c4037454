# A reader's view followed an archive's rows when they were set aside

**Found by** an independent model-run test of the replicas.

**How it showed.** After a swap the view read `orders_archived_…` for good, and the grant was gone.

**Cause.** Rows were set aside by renaming their table.

**Fix.** A table that has additions stays, and its rows are copied.

**Cost.** The copy takes time, and room for a second table.

**Test.** `test/replicas.TestRules`, "a column that is converted under another name is set aside, with the reader's own", and "an archive's rows are copied aside".
