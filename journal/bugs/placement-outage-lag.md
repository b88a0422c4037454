# Lag goes on rising after a short outage of placement

**Found by** an independent model-run test with the lab.

**How it showed.** Placement is down for 5 s, from 200 s into `larkspur-faults.yaml`. On `9d9df55` lag reached **12 s**, and **20 s** with `--hot-standby`, in one run each. No exception in the manual covers the time after its return. No row was wrong.

**Cause.** Not traced.

**Open.** It has not been worked on, nor measured again since `9d9df55`. Left to try: see which shards hold the watermark after the return, and whether they wait for a back-off, a look-up or the safepoint. [Polled keys slept too long](poll-sleeps-after-placement-outage.md) after such an outage, but nothing shows that to be this cause.

**Test.** No test asserts a speed. Look at this run's lag from 200 s:

```sh
bin/fairfeed-lab run scenarios/larkspur-faults.yaml --plot lag.svg
```
