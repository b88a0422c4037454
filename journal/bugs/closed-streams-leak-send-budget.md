# Streams that were closed in mid-flow leaked the budget for sends

**Found by** an independent model-run test under load.

**How it showed.** About 1,200 short peeks of 500 KB rows shared a connection with a healthy stream, on a puller of 128 MiB. Afterwards another subscription never got a row of 6 MB, and its status blamed its consumer.

**Cause.** A message's share came back when gRPC freed its buffer. grpc-go 1.85 drops a frame that is queued just after its stream was reset, and never frees it. The share then stayed with the connection, which other traffic kept open.

**Fix.** Each call has its own account, which is given back when its handler returns from a stream that was reset.

To give it back whenever a handler returns would be wrong: the last messages of a stream that the puller ends stay queued until they are read. A unary reply can still meet the race, since it is written after its handler. That share then counts as [a stalled stream's](stalled-readers-block-other-pullers-sends.md), and is taken back when it is needed.

**Test.** `memory.TestAStreamThatIsResetGivesBackWhatGRPCNeverFrees`.
