# An import undid a later move of a sink

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A subscription was restored from one export, and its sink was moved. The import of a second export, older than the move, took it back to the first destination.

**Cause.** As in [the case of rules](import-undoes-later-rules.md). A move is a seek, and a seek is taken to say nothing of what the operator wants.

**Fix.** A move marks the subscription as later than every export.

**Cost.** None.

**Test.** `catalog.TestAnImportLeavesALaterMoveAlone`.
