# A test of resets raced its own reader

**Found by** repeating each test for 30 s on a busy machine: `memory.TestAResetReachesAReaderAheadOfWhatItHasNotRead` failed 40 of 8,399 runs.

**Cause.** The test's own. Its reader began at once, and could take the whole message before the server came to the reset.

**Fix.** It reads only once its own connection has ended, and must still get the error and no message. The first fix waited for the server to forget the connection, which comes just before the close, and failed one run in 900.

**A false alarm beside it.** Seven tests of `tikv/unary` and `tikv/duplex` failed in that run too. Thousands of runs a minute had left every port in `TIME_WAIT`, so `listen` failed. Repeat tests with `net.ipv4.tcp_max_tw_buckets=0`, in a network namespace of their own.
