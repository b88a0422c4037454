# An import undid later rules

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was restored from one export, and then had a table added and a column hidden. The import of a second export, older than that change, put the old rules back.

**Cause.** Only a change of ranges or parts marked a restored subscription as later than every export.

**Fix.** A change of rules does too.

**Cost.** None.

**Test.** `catalog.TestAnImportLeavesLaterRulesAlone`.
