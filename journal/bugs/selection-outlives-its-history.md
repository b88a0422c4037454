# A stream of tables got `OUT_OF_RANGE` though its position was held

**Found by** reading, in search of the cause of one `OUT_OF_RANGE` that an independent model-run test had seen. A test then showed it at the first try.

**How it showed.** A consumer was behind, and had a DDL ahead of it. It acknowledged part of the way, the store collected up to there, and the pullers restarted. Its stream ended with "history is gone". Nothing was lost, and a new stream would have gone on.

**Cause.** A stream asks its legs for the tables of one stretch of time, from its position to the last DDL that it knows of. It keeps that selection until it has passed the DDL, while the GC hold follows its acknowledgements. A puller that had to read the definitions for a new leg read them as of the selection's start.

**Fix.** If that history is gone and the leg is further on, the stream takes a new plan from its own position. If that position is gone too, the next leg says so.

Moving the selection's start along with the position was weighed, and not built. A leg would then lack tables that its piece still counts, and a request could still be overtaken on its way.

**Test.** `TestAStreamOnItsWayToADDLNeedsNoHistoryBeforeItsAcknowledgement` in `test/tables`.

## The case that was seen

On `a1560507`, the HTTP consumer of a subscription that was 18 s old got `OUT_OF_RANGE`. The cluster was new, the store kept 15 s of history, and both pullers had been paused, with overlaps. Its record is gone, and we do not know that it followed tables.

We found no order of events in which the holds themselves lapse there:

| A puller is paused | Why the history stays |
|---|---|
| Between a create's timestamp and its provisional hold | The create reads the safepoint afterwards, and is refused |
| Before it releases provisional holds or earlier terms | It has recorded a hold that covers them, and a successor first catches up to that record |
| Before it places its term's hold | That hold has a name of its own, and the record is refused if the term has ended |
| With a write to its hold on the way | A lower position then begins a new term |

We also played it: five new clusters of two pullers, with 5 s of history, for 30 s each. Each had 11 to 14 overlapping pauses of up to 8 s, and an HTTP consumer of keys and one of tables that kept reconnecting. None got `OUT_OF_RANGE`.
In a sixth the consumers acknowledged further than they had stored, and both got it, while their subscriptions were running. That fits what was seen, and is as the manual says.
