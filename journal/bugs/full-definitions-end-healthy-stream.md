# When definitions filled their share, a healthy stream was refused

**Found by** a model's reading of [the budget for definitions](definitions-have-no-budget.md).

**How it would show.** One stream's tables filled a process's room, and another ended with `RESOURCE_EXHAUSTED` at its next small DDL.

**Cause.** Whichever stream grew next was refused. A puller's history [had the same fault](changed-rules-never-catch-up.md).

**Fix.** Streams that are running share a reserve equally, of a sixteenth of the heap. Only one that opens, or that has used up its part, is refused.

**Cost.** The streams' tables may take that much more.

**Tests.** `pipeline.TestAStreamThatFillsTheRoomEndsNoOther` and `tables.TestATrailThatDoesNotEvenFitPackedIsRefusedAlone`.
