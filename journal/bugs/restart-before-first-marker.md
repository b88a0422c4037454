# A file sink that kept restarting within its interval made no progress

**Found by** a trial that killed a file sink's process every 4 s while it paid a debt, and a model's reading of the result.

**How it showed** The lag stayed near 100 s. In a test, owners that each live for less than `flush-interval` never flush at all.

**Cause** Each new owner waited a whole interval, which may be an hour, before its first marker, however old its rows were.

**Fix** A part that starts over two intervals behind flushes after 250 ms, and then doubles that up to the interval. Flushing only the first batch at once would have gained one batch for each life. It costs a few small markers at such a start. The trial was not repeated: a life must still outlast one step of a debt, or one transaction of the store.

**Test** `TestAPartWhoseOwnersEachEndWithinAnIntervalStillMakesProgress`.
