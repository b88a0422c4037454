# A consumer that owed large rows across a DDL never got past it

**Found by** a model-run review of the design, and then shown on the real programs.

**How it showed.** At a puller of 256 MiB, an HTTP consumer owed 16 rows of 5 MB on each side of an `ADD COLUMN`. It got at most 16 in a minute, and its stream was ended for memory 7 to 17 times.

**Cause.** As in [the deadlock before a DDL](stream-deadlocks-before-a-ddl.md), but the waiting pieces held their messages' memory. The port ended the stream, and the next began in the same place.

**Fix.** The same. While its call waits for memory, a piece gives up its leg after 200 ms, well before the port would end the stream. All 32 rows came in 4 s, on one stream.

**Cost.** The dropped messages are sent again.

**Test.** `merge.TestAPieceThatWaitsForTheOthersKeepsNothingFromThem`.
