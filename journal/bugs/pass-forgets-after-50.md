# `pass` could never get past a transaction with more than 50 refused rows

**Found by** an independent model-run test of the Kafka sink.

**How it showed** After 110 passes the sink was going round the same 51 keys.

**Cause** The catalog kept the last 50 keys, whether or not the sink was past the older ones.

**Fix** A key is dropped only once no part can be sent a row that it covers. At 1,000 keys that are still needed, `pass` is refused and names `dead-letter`.

**Test** `TestAPassedKeyIsKeptUntilTheSinkIsPastIt`.
