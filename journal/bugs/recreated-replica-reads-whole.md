# A deleted subscription vouched for its successor's half-loaded table

**Found by** an independent model-run trial as a new user.

**How it showed.** After a delete and a create under one name, the manual's query gave two rows, and one said whole throughout the load.

**Cause.** The view has a row for each id, and readers ask by name.

**Fix.** A sink takes the name from any other row when it starts, and the view leaves out rows with no name. Their progress stays, in case an import brings that subscription back.

**Cost.** None. The old row shows until the new sink has reached the server, but no table changes before that.

**Test.** `test/replicas.TestRules`, "a name has one row in the view".
