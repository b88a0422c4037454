# A slow disk cost every slice its log

**Found by** a trace of full-size runs of `hot-range`.

**How it showed.** Subscriptions that did not read the hot range lagged as much as those that did, up to 110 s.

**Cause.** A block that could not be written in time was lost whole, which raised the floor of all keys. Before that, second copies and changes that every reader had passed filled the kernel's cache, until it held up each write.

**Fix.** The least needed and largest slices are left out first. Once 1 GiB waits for the device, such slices lose their files, unless a reader awaits them. The puller then gives up its second copies. The cost is that a consumer which is away then, on such a slice, reads from the store.

**Tests.** `TestASlowDiskLosesWhatIsUnreadAndThenTheHeaviestSlice`, `TestADeviceThatIsBehindIsSparedTheLargestSlicesThatNobodyAwaits`, `TestAFileIsOverdueWhileItWaitsForTheDevice`. [The runs](../what-tips-a-run.md).
