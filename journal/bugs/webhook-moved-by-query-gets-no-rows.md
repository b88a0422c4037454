# A webhook that was moved to another receiver got no rows

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `update --sink` with another `query` and `receiver` gave the new copy watermarks and no rows.

**Cause.** A webhook's identity has only its host, path and format.

**Fix.** Two different receivers' names are two destinations. Where a name is missing, so are two `query` secrets. The stored identity stays as it is, or every such sink would stop at the upgrade.

**Cost.** Renaming a receiver, or the query's secret of one that has no name, sends the rows again, unless the command has `--changes-only`.

**Test.** `TestSinksKeepTheirRowsThroughOperationsAmongDDLs` and `catalog.TestAWebhookLeavesItsReceiverByNameOrElseByQuery`.
