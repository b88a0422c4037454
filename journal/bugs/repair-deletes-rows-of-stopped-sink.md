# `verify --repair` emptied a stopped sink's table

**Found by** an independent model-run test of the operator's tools.

**How it showed.** All 500 rows went, and the watermark stayed.

**Cause.** As for [an interrupted repair](interrupted-repair-loses-rows.md). Here the rescan was refused after the deletes.

**Fix.** Nothing is deleted. The command says that the sink has stopped, and names two remedies. A rescan could not help, since it comes after the row that stops the sink.

**Cost.** A repair no longer removes the extra row that has stopped a sink.

**Test.** `test/tables.TestReplicas`, "a repair leaves a stopped sink's rows alone". It carries out both remedies.
