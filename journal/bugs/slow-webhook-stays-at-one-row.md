# A webhook whose answers took 40% of the timeout stayed at one row for each request

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Every answer took 1 s of 2 s. After one outage, or from the start with rows of 20 KB, each request had one row, and the lag grew without end.

**Cause.** The pace grows by a factor of the last body, and a batch ended before the row that would pass that size. So a batch of n rows grew only by a factor of (n+1)/n or more. [An earlier fix](slow-round-trip-keeps-batches-small.md) was tested on the pace alone, with no rows.

**Fix.** A batch ends once it has reached the size, as a transaction and a file do. `batch-bytes`, and the limit that a 413 has shown, stay strict.
By itself that would send two rows after every one to a receiver that manages only one in time, and lose a timeout each time. So after such a timeout a lane keeps within the size for 4 requests, and for twice as many after each further one, up to 64.

**Cost.** Such a receiver loses one request in 65 to a timeout, and may get its rows twice.

**Test.** `webhook.TestBatchesOfFewRowsGrowAtADistantReceiver`, and `TestAReceiverThatTakesFewRowsInTimeIsSeldomSentMore` for the cost.
