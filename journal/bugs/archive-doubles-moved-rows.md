# An archive doubled the rows that a reorganization moved

**Found by** an independent model-run test of the replicas.

**How it showed.** A table with no key had 5 rows for 3 after `REORGANIZE PARTITION`. The readers of files did the same.

**Cause.** The old partition's rows stayed, and came again under another partition's id, which is part of the sink's key.

**Fix.** Rows with no key whose partition goes without a removal are set aside. The readers give them as `NAME_archived`.

**Test.** `test/replicas.TestRules`, "rows with no key are not doubled when they move to other partitions". `TestReadersLoseNoRowOrValueOfAnArchive`.
