# An import did not bring back a removed table

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription with no snapshot was exported, lost a table by `--remove-table`, and was imported. Its files lacked that table's changes from before the export.

**Cause.** The ledger learns of clears as keys, and a subscription to tables always has the same keys.

**Fix.** New rules that may take rows away count as a clear of all tables, and those that bring rows as a snapshot. A claim also has a digest of its rules, since an import or a create under other rules drops tables too.

**Cost.** Such an import replays every table, and not only the one that was removed.

**Test.** `catalog.TestAnImportMakesUpForWhatOtherRulesDidToACopyOfChanges`.
