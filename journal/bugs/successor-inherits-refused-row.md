# A deleted subscription's refused row withheld its successor's watermark

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** The successor followed other tables, and never got a watermark.

**Cause.** The refused rows of every stored entry counted.

**Fix.** Only those of this subscription's entries do.

**Test.** `tables.TestRedis/refusals`.
