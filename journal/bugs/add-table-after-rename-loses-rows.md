# A table that was added after its rename came without its rows

**Found by** an independent model-run test of tables as a stream.

**How it showed.** A followed table was renamed out of the rules, and the copy dropped it. The consumer died before acknowledging, or was sought back. After `--add-table` with the new name, the copy had only the later rows.

**Cause.** The two sets of rules were compared at the position alone, where both picked the table. The copy was ahead of that position.

**Fix.** They are compared at every definition from the position until the stream opens. [The design](../debts-follow-tables.md) has the options.

**Cost.** The first stream after a change of rules waits for the present definitions, up to a second. A table is also scanned if the rules differ for it only after a DDL that no stream has passed.

**Test.** `TestACopyIsRightAfterOneOperationBehindADDL`.
