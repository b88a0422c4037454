# A webhook's batches grew past the receiver's own time limit, and were then repeated for ever

**Found by** an independent model-run test of the sinks.

**How it showed.** A receiver's platform ended requests after 3 s with 502. The batches doubled until they took that long, and nothing more was delivered.

**Cause.** Only our own deadline, 408 and 504 made a batch smaller.

**Fix.** So does a second failure of any kind, if a batch with no rows then passes. A receiver that is down, answers 429 or gives `Retry-After` keeps its size, since smaller batches would only be more requests.

**Test.** `webhook.TestBatchesFitTheReceiver/a_platform_that_gives_up`.
