# The project's own test of the memory limit now and then passed it

**Found by** `TestMemoryLimitHoldsAgainstStalledReadersAndLargeRequests`, which once peaked at 267 MiB of 256.

**How it showed** Six runs on a busy machine all peaked at 215 to 217 MiB, with up to 127 MiB live. Pausing the puller for 1.5 s while the rows were written, as a loaded machine might, gave 638 MiB in one run of five.

**Cause** Each of the 400 legs copied its batch before anything counted it. The heap's profiles had those copies when the puller owned the rows, and the messages that it had received when it relayed them. After a pause the batches are larger, since a block holds all that came meanwhile. Once they are live the runtime's limit gives way.
We first suspected huge pages and the collector's slack. The collector's trace showed that the memory was live.

**Fix** The claims of [large-row-times-plain-consumers](large-row-times-plain-consumers.md). Eight runs with the pause peaked at 223 to 227 MiB. The test and its bound are as they were.

**Test** That test, and `TestMemoryLimitHoldsWhenLargeRowsGoToManyConsumers`, which peaked at 722 MiB before.
