# Pullers that a burst had put behind stayed behind

**Found by** a study of overload on `ef3b092d`.

**How it showed.** Two pullers of one core carry 200,000 changes a second, at 0.6 of a core each. The writes triple for 20 s. Thirty seconds after they fall back, the lag is 50 s and rising, in three runs of three. No row is wrong.
With `--hot-standby=no` the same burst left streams 3 s behind at most. [A later run](../lab-slow-machines.md#todays-figures-at-full-size) also ended 50 s behind, but its host was busy, so it is invalid.

**Cause.** A late puller does more work for each change. Its readers leave it for an heir that is as slow, and a second copy that a stream reads is never given up.
So each puller followed 190,000 to 250,000 shards, in place of 125,000.

**Fix.** [Being late costs nothing more](../being-late.md), and readers take turns. A puller that is short of CPU gives up its second copies, and an heir that is as late declines its owner's readers.

These had eight EPYC cores each, four side by side, and new seeds. The pullers' two cores were their own.

| Build | Passed | Longest lag, s | Cold start, s |
|---|---|---|---|
| With turns, before late pullers made fewer blocks | 4 of 4 | 7.6, 8.9, 8.0, 9.5 | 32, 14, 18, 70 |
| The last | 3 of 3 | 4.5, 5.0, 4.0 | 7, 7, 6 |
| The same, invalid since the host withheld 6 and 7% of the cores | No check failed | 6.7, 11.1 | 15, 13 |

Two more runs on six cores beside a test suite were invalid, since the lab's own cores were full. They were 18 and 32 s behind at their end.

**Scenario.** `scenarios/overload/burst-then-collapse.yaml`. No small test can show this, since it takes pullers whose cores are full.
