# `apply`'s plan leaves out what a change of a sink sends

**Found by** an independent model-run test of `apply`.

**How it showed.** `readers=events` was taken out of a file. The plan named no table, and the topic got a delete of each row and then every row. For another destination the plan said "it starts at the position", although that is cleared and filled.

**Cause.** The preview could not tell whether a destination was another, and knew only of routes.

**Fix.** [The preview is the command, run dry](../plans.md). It reports a move, the rows that the new generation owes, and the tables that a topic of events gets again. It no longer lists under `Deleted` what an archive or a topic of events keeps, nor under `Loaded` a table that waits.

A move was still said to start at the position, beside the tables that it loads. It now says that the destination gets a snapshot.

**Tests.** `tables.TestAPlanIsWhatThenHappens` and `TestAPlanLoadsNoTableThatWaits`.
