# A graceful restart of the storage nodes takes lag past 5 s

**Found by** an independent model-run test with the lab.

**How it showed.** Eighteen of 30 nodes restart one by one, while leaders keep moving and a newcomer scans. On 8 cores, `9d9df55` had a standing lag p99 of **7.3 s** in one run, where `c298870` beside it had 4.8 s. A larger run of this kind had 7.4 s, and passed on `c298870`. No row was wrong.

**Cause.** Not traced. The two releases differ, so it is at least partly the puller's.

**Open.** It has not been worked on, nor measured again since `9d9df55`. Left to try: repeat it, and bisect between those releases. The later one [stopped following each shard twice](../standby.md) by default, so compare with `--hot-standby` first.

**Test.** No test asserts a speed. This fails its `lag` check:

```sh
bin/fairfeed-lab run scenarios/known/store-upgrade.yaml
```
