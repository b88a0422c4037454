# Pullers that fail during a scan take lag past 5 s

**Found by** an independent model-run test with the lab.

**How it showed.** In the main job, one puller freezes, one is cut off and one is killed while the scan runs. On 32 cores, `9d9df55` had a standing lag p99 of **6.3 s** in one run. No row was wrong.

**Cause.** Not traced in that run. Since that release a shard has [one copy by default](../standby.md), so an heir must register a failed puller's shards before their streams move. In `larkspur-faults.yaml` a killed, frozen and cut-off puller cost 3.6, 5.5 and 5.7 s, against 1.1, 4.3 and 1.3 s with `--hot-standby`.

**Open.** It has not been worked on, nor measured again since `9d9df55`. Left to try: this scenario with `--hot-standby`, which doubles what the store sends, and noticing a frozen or cut-off puller sooner.

**Test.** No test asserts a speed. This fails its `lag` check:

```sh
bin/fairfeed-lab run scenarios/known/pullers-fail-in-scan.yaml
```
