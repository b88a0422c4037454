# A plain consumer that owed large rows never got past them

**Found by** a model-run trial of `--memory-limit` on a store of many nodes.

**How it showed.** A plain gRPC consumer owed 96 rows of 5 MB in eight slices, at a puller of 256 MiB. Its stream ended with `UNAVAILABLE` about once a second, and it had not finished after two minutes.

**Cause.** A debt is sent in time order, so a piece that is ahead waits for the slowest. It waited with a message in hand, whose [claim](large-row-times-plain-consumers.md) the slowest needed.
The merge gives up on keeping in step after 3 s, but the port ends a call that sits on wanted memory after one. The next stream began in the same place.

**Fix.** While its call waits for memory, a piece waits at most 200 ms for another. The same run finished in about 15 s.

**Cost.** While memory is short, changes can run ahead of the watermark, and a consumer that restarts then gets more of them again.

**Test.** `merge.TestAPieceThatIsAheadGivesUpItsMemoryToOneThatWaitsForIt`.
