# After a delete and create, the new consumer did not wait for a plain one

**Found by** an independent model-run test of the clients.

**How it showed.** An HTTP consumer with 3 s of rows in its buffers wrote 22 of 30 over its successor's.

**Cause.** Its lease was kept for those rows only if the stream ended with `ABORTED`. A delete ends it with `NOT_FOUND`. A gateway also let the lease go at once if it learned of a takeover from the lease and not from a leg.

**Fix.** The lease is kept whenever the server ends the stream and the consumer has not hung up. A consumer that comes back after an error with no session now waits up to 5 s for itself.

**Test.** `lease.TestPlainStreamKeepsItsSuccessorWaitingWhateverEndedIt` and `client.TestARelayedConsumerKeepsItsLeaseForItsBuffersWhateverEndedItsStream`.
