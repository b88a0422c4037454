# `consume` ignored SIGTERM while its reader was stuck

**Found by** an independent model-run test of the clients.

**How it showed.** It ran on and kept its lease, so the next run was refused.

**Cause.** It waited for a write with no regard to the signal.

**Fix.** After the signal a write has 2 s. Its rows then stay unacknowledged.

**Test.** `printer.TestAStuckWriteEndsWithTheProgram`.
