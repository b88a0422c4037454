# A distant PostgreSQL lags 25 s, where `9638e84` lagged 10

**Found by** an independent model-run test from public reports, when its script was played again on `f4bab5e9`.

**Open.** It is not traced, and it is not known whether the sink still keeps up. It has no expected failure yet.
