# `ABORTED` said the same after a takeover as after a change of parts

**Found by** an independent model-run test of the clients.

**How it showed.** The manual has a consumer stop after a takeover, and subscribe again after a seek, an import or a change of parts, by the message. One message named all four. So a consumer stopped for good, or displaced its successor.

**Cause.** Leases knew only that a later session existed, and the catalog used their words.

**Fix.** A fence also has the generation and the first session of the last import, from which one function tells the cause. A puller passes that to the Go client.
A consumer that reconnects with a session and no position is told that the cause is unknown, if there has ever been a seek or a change of parts. Telling would need a record of each.

**Tests.** `catalog.TestStalePullerCannotAckPastAChange`, `lease.TestALeaseSaysWhyItHasEnded` and `position.TestOnlyATakeoverIsCalledOne`.
