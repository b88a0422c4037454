# A new scan makes standing subscriptions late where pullers lack CPU

**Found by** an independent model-run test of the promises of time.

**How it shows.** Three small pullers keep everyone at about 1.4 s until a scan is accepted. Lag p99 is then 6.0 s, with no fault. In a longer form, where the writes double and machines fail, lag passed 190 s and did not recover.

**Open.** It is not traced. It needs the whole machine, so its test is `fairfeed-lab run scenarios/known/scan-stalls-quiet-shards.yaml`.
