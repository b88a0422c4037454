# The scan cap can be passed while a puller is frozen or cut off

**Found by** a model's review of the manual's caveats against the promises.

**How it shows.** The others take a silent puller for dead after 10 s at most, and lend its slots again. If it still reaches a storage node, that node can see more scans than the cap.

**Cause.** The cap rests on [the pullers hearing each other](../../docs/internals/scheduler.md#slots-across-pullers). A storage node enforces none.

**Open.** No fix has been tried since [the design](../scan-cap.md), and it has no expected failure yet.
