# A broker's limit on requests made a sink crawl

**Found by** a model-run replay of other systems' public reports.

**How it showed.** A broker hung up on requests over 2 MiB. A snapshot that takes 5 s was half done after 90.

**Cause.** Batches for several partitions shared a request of any size, and a hang-up names no cause.

**Fix.** A request is at most a little larger than a batch may be, which is about 1 MB by default, as with Java's producer. Nothing is learned, so a limit below the topic's own still does this.

**Cost.** More requests for a topic of many partitions. The reproduction took 5 s, once, as it had with no limit. Long round trips were not timed.

**Test.** `kafka.TestARequestIsLittleLargerThanTheTopicsLimit`.
