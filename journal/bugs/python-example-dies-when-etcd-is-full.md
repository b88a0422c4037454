# The Python example exited when etcd was nearly full

**Found by** an independent model-run test of the clients.

**How it showed.** `Ack` gave `RESOURCE_EXHAUSTED`, and the program ended although its stream was well.

**Cause.** It took that code for final, and the manual did not say otherwise.

**Fix.** It goes on, as the Go client does, and the manual says so.

**Test.** `test.TestPythonConsumerOutlastsASlowLinkAndAFullEtcd`.
