# After a zone is lost in a large scan, streams recover slowly and the scan is late

**Found by** `zone-lost.yaml` at full size: one run with default flags, on a quiet machine of 32 cores. [Second copies](../second-copies.md#with-every-step-in) names the build.

**How it showed.** The zone freezes at 40 s, its shards have new leaders at 62 s, and it wakes at 120 s. None of 695 million rows was wrong, and every promise held, though narrowly: from 92 s on, the longest standing lag was 4.67 s of 5. Four checks failed:

| Check | Basis | Result |
|---|---|---|
| `recovered` | Goal | A standing subscription lagged by 37.9 s at 77 to 80 s |
| `live` and `drained` | Derived | The new subscription was not live when the run ended at 270 s. It is due by 240 s |
| `retry_rate` | Derived | A puller opened 108 reads of one shard in 5 s, where 25 are allowed |

**Cause.** Not traced: the run's logs were not kept. Two earlier findings may bear on it. A woken puller [once opened 60 reads of one shard](../zones.md#not-changed).
And a late scan [outlasts the logs](../second-copies.md#the-main-job), and must then read history from the store. Here the fullest disk held 5.54 of 6 GiB.

**Open.** Left to try: the same run with `--keep`, and one with no second copies, to learn what they cost here. No test asserts a speed. This shows it:

```sh
bin/fairfeed-lab run scenarios/zone-lost.yaml
```
