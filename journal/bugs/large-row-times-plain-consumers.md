# One large row was copied for every consumer at once

**Found by** an independent model-run load test.

**How it showed** One row of 6 MB, with 100 plain consumers, took a puller of 256 MiB to 680 MiB. With 500 it took the default limit to 3,129 MiB.

**Cause** The port counted a message when it was sent. By then its leg had copied it, and all the legs of a row wake together. The report named one copy, for a merge in the puller. There were more: joining two blocks, dropping previous values, reading the log or a refill from the disk, and a relay's or gateway's receipt of the row from another puller.

**Fix** A leg takes a *claim* before it copies over 16 KiB, and waits in line if there is no room. The cursor asks before each block, and a refill before each read. A relay cannot see a message's size before gRPC has it, so it asks the sender to announce that, and flow control keeps the message at the sender meanwhile. An earlier puller ignores the request.

A claim is held while its consumer is awaited, so there is one rule for taking it back: when others wait, a call that has used none of its claims for a second is ended. The room follows the free heap. With a fixed share, laggards waiting at the send gate could have kept live legs out of a puller with memory to spare.

Sharing the log's bytes, as the report suggested, would have cured only the one copy. Announcing a message before it has its part of the budget for sends would let a relay's room wait for that budget, and the budget for the relay.
Two full pullers that relay for each other can still wait for each other, until the rule for stalled streams closes a connection after a second.

It costs a mutex for each batch of over 16 KiB, and a message of a few bytes before each such batch that is relayed.

**Test** `TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers`, with two pullers and a gateway; `TestACallThatSitsOnItsClaimIsEndedOnlyWhenAnotherWaits`; `merge.TestARelayReceivesALargeMessageOnlyOnceItHasRoom`.
