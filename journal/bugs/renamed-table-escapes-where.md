# A renamed table was sent with every tenant's rows

**Found by** an independent model-run trial as a new user.

**How it showed.** Under `--where 'shop.orders: tenant = 1'`, renaming `orders` scanned all of it.

**Cause.** Rules went by a table's present name, and only columns were checked at a rename.

**Fix.** A table keeps the rules of its former names, by its [lineage](../lineage.md), until a change gives it its own.

**Cost.** A write to etcd at the rename.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`renamed`), and `tables.TestAnOldExportFollowsTheRenamesThatItsConsumerHasPassed`, which the first version of the fix failed.
