# Releases of TiKV whose feed can crash them were followed

**Found by** a model's reading of TiKV's source, and then shown on the stand-in.

**How it showed.** A puller started on any release that had PD 8.2. The crashes themselves were not run.

**Cause.** Only PD's release was checked.

**Fix.** A puller does not start on TiKV before 8.5.6, and follows no such node that appears later. [The options](../real-transport.md).

**Test.** `tikv.TestADowngradedNodeIsNotFollowedUntilItIsUpgraded` and `test.TestAPullerFollowsNoTiKVThatCouldCrash`.
