# A file sink ignored the chains of parts that a wrong import lacked

**Found by** an independent model-run test of the sinks' restores and imports.

**How it showed.** An export of one part was imported with `--current`, after a second part had cleared its keys. That `clear` stayed in force, and 50 rows of 60 were left.

**Cause.** A part read only its own chain.

**Fix.** A part that first opens in an epoch reads the newest marker of every chain. See [receipts](../receipts.md).

**Test.** `sink.TestWhereALedgerResumes`, "which only another part shows".
