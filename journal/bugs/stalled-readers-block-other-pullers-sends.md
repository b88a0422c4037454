# Consumers that stopped reading at one puller froze subscriptions at another

**Found by** an independent model-run test under load.

**How it showed.** Ten plain gRPC consumers of 1 MB rows stopped reading at one puller. A subscription on other keys, with its own connections, stood still for as long as they stayed. Its status blamed its consumer, and no refusal was counted.

**Cause.** Their legs at the other puller held its whole budget for messages in transit. Stalls were judged by connection, and those between the pullers also carried a healthy stream. A leg could not tell a wait for the budget from a slow reader.

**Fix.** Stalls are judged by stream too. gRPC gets a large message in pieces of 64 KiB, and each that it frees shows progress. Time in which the connection waits for the network counts a sixteenth, or every stream on a slow link would seem stalled. A wait for the budget has its own reason in the status.

Ending only the stalled stream would free nothing, since gRPC queues the status behind its data. So the connection is closed, and its healthy streams reconnect, with nothing lost. To keep that rare, it takes a whole second's stall, and only as many are closed as leave stalled streams half of the budget and the waiting sends their room. A deadline on the wait would have punished the victim.

The cost falls on a Go client or a gateway whose slow consumers fill a puller's budget: its connections are now closed, where every stream of that puller used to wait.

**Test.** `memory.TestStalledStreamsOnABusyConnectionMakeWay`, `TestOnlyAStreamThatStandsStillOnAFreeLinkHasStalled` and `leg.TestALegDoesNotBlameItsConsumerForThePullersMemory`.
