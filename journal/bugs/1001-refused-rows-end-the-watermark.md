# Over 1,000 refused rows of a table ended the watermark

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** After all 1,200 were corrected no watermark came, `verify --repair` did nothing, and the status was green.

**Cause.** The list had room for 1,000 where the manual says 10,000, and nothing told of those beyond it.

**Fix.** It has room for 10,000, and is kept sorted. The status names the lack, and a repair rescans a table that has more.

**Test.** `tables.TestRedis/refusals`.
