# With TLS, one failed call ended the clearing of locks for good

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** A node stalled for five seconds. From then on no dead client's lock on it was cleared, so watermarks stood still and snapshots did not finish, until the puller was restarted.

**Cause.** After a failed call, client-go probes the node on a connection of its own, made from its *global* settings. We gave the TLS files only to its RPC client. The probe was plain text, never succeeded, and the node stayed unreachable.

**Fix.** The global settings get the TLS files too.

**Test.** `tikv.TestLocksAreClearedOverTLSAfterAFailedCall`. Its first two versions passed without the fix. A call that the caller's own deadline ends starts no probe, and a fake whose followers answer for the leader hides an unreachable one.
