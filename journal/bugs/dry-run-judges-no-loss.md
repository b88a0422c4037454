# A dry run passed a start before a loss that nobody had judged

**Found by** reading, and then shown by its test.

**How it showed.** A preview of a create in the past looked only at recorded losses. The create itself found the empty shard and was refused, so `apply` did half a folder.

**Fix.** A dry run looks for the shards too, and takes one with no record as noticed now. It fails no subscription.

**Test.** `catalog.TestADryRunStartsBeforeNoLossThatIsYetToBeJudged`.
