# `verify` of large rows took a puller past its memory

**Found by** an independent model-run test of Redis and OpenSearch.

**How it showed.** With rows of 400 KB in Redis or OpenSearch, the peak was 600 MiB of 256.

**Cause.** A page had so many rows, whatever their size.

**Fix.** A script ends Redis's answer at 1 MiB, and OpenSearch's is decoded one document at a time.

**Test.** `tables.TestRedis/large`.
