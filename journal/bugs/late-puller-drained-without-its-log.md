# A late puller drained without handing over its log

**Found by** an independent model-run test of the logs that follow slices, before any release had them.

**How it showed.** A puller that was short of CPU got SIGTERM. Its heirs' copies brought nothing for 15 s, it exited, and the store was read. No row was lost.

**Cause.** A late puller held copies back to spare its streams, also when it had none left and no later chance.

**Fix.** A puller that drains holds nothing back.

**Test.** `simulation.TestAReaderThatIsBehindAMoveReadsNoHistoryThatAPullerHas`, where it is late and drains.
