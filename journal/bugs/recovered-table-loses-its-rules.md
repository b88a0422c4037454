# A table that was recovered under another name lost its rules

**Found by** an independent model-run test of withholding, and the model.

**How it showed.** `users`, with `!ssn`, was dropped, and any command ran. After `FLASHBACK TABLE users TO back`, `--add-table` sent it whole. And if a flashback gave a truncated or replaced table's id back under another name, a rule for that name did not narrow the earlier changes.

**Cause.** A list kept a dropped table's name, and not its id. A trail linked a recovered table only to one that had been dropped.

**Fix.** A list keeps the ids of narrowed tables that have gone, until the GC safepoint passes. A trail also links an id that comes back.

**What cannot be known.** The same test ran gh-ost twice with no command between, renamed the second leftover, and admitted it by name. That is sent whole, unless the consumer has yet to pass the rename. No command has seen that id and streams record nothing, so it is a waiting table like any that SQL has copied. It [stays open](renamed-leftover-loses-its-rules.md).

**Tests.** `view.TestARecoveredTableKeepsItsRulesThroughACommand`, and history 300,042,916.
