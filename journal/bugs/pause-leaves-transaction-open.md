# A Kafka sink that was paused as it committed hid its topic's later records for a minute

**Found by** the conformance test, once, on a loaded machine.

**How it showed.** After the sink was paused, kcat added 3,915 records to its topic, and seemed to read back only 24. In truth it read none: the test compared 3,891 different keys with 3,915 rows, of which 24 were repeats. The sink's own rows passed their audit in that run, so nothing was lost.

**Cause.** The end of a part cancelled a commit that had begun. The client cannot abort such a transaction, so it stayed open until the next owner came or its minute was up, and readers of committed records stopped at it. Of 400 writers that were stopped at random, 13 left one open, each in all six partitions.

**Fix.** A commit that has begun gets 2 s more, as an abort does. None of 200 then stayed open. A writer whose brokers hang during a commit now fails that much later.
A crash still leaves a transaction open, so the tests wait for those before they read a topic. Otherwise one part's could hide what another has acknowledged.

**Test.** `kafka.TestAPartThatStopsAsItCommitsLeavesNoTransactionOpen`.
