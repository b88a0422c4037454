# Pullers that a burst has put behind stay behind

**Found by** a study of overload on `ef3b092d`.

**How it shows.** Two pullers of one core carry 200,000 changes a second, at 0.6 of a core each. The writes triple for 20 s. Thirty seconds after they fall back, the lag is 50 s and rising, in three runs of three. No row is wrong.
With `--hot-standby=no` the same burst left streams 3 s behind at most. [A later run](../lab-slow-machines.md#todays-figures-at-full-size) also ended 50 s behind, but its host was busy, so it is invalid.

**Cause.** A late puller does more work for each change. Its readers leave it for an heir that is as slow, and a second copy that a stream reads is never given up.
So each puller followed 190,000 to 250,000 shards, in place of 125,000. [Three times Larkspur](threefold-never-starts.md) stays behind too.

**Open.** A prototype kept the lag to 5.7, 9.0 and 6.9 s, and was fresh within 5 s of the burst's end. It did not carry three times Larkspur, and is not in the product.

**Scenario.** `scenarios/overload/burst-then-collapse.yaml`. No small test can show this, since it takes pullers whose cores are full.
