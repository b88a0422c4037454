# Rows that each fitted `max_allowed_packet` stopped a replay together

**Found by** an independent model-run test of the replicas' fixes.

**How it showed.** With a limit of 1 MB, a seek back over 100 rows of 9 KB that had rivals stopped the sink.

**Cause.** They were set aside in one statement, which was never halved. Nor were the lists of keys by which the sink deletes rows, evicts rivals and ends waits.

**Fix.** Each of those is halved until it fits.

**Cost.** None. A waiting row is kept in base64, so one of over three quarters of the limit still needs that raised.

**Test.** `test/replicas.TestRules`, "rows that each fit a packet may wait and go together".
