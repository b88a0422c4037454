# A topic of events that was hashed in two ways went on to serve copies

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** After another `partition`, a reader had 19 rows of 61. After another key, every record went to all partitions, though nobody had asked for that.

**Cause** A sink of events forgot the first hash, or stored what copies took for the operator's consent.

**Fix** It marks the name as mixed, and copies stop there before anything is deleted.

**Test** `TestEventsThatWereHashedTwoWaysServeNoCopies`.
