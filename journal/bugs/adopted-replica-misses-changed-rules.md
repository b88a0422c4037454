# An adopted replica missed the rows of changed rules

**Found by** an independent model-run test of the replicas.

**How it showed.** A replica that had taken over from TiCDC was given a `--where` for a while. Afterwards it had a watermark, and lacked the changes outside that condition.

**Cause.** A subscription with no snapshot was taken to keep no copy, so new rules cleared and scanned nothing.

**Fix.** A change of rules records whose rows it brings. A table with other columns or conditions is always scanned, and so is one that is added to a replica. `--snapshot` and `--changes-only` now go with such a change. The latter is refused for a replica. [The design](../debts-follow-tables.md) has the options.

**Cost.** A subscription that takes only changes gets those tables' rows, unless the command has `--changes-only`.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs` and `catalog.TestNewRulesBringTheRowsThatWereAskedForAlsoAcrossASeek`.
