# `Flush` outlasted its context behind an acknowledgement that was stuck

**Found by** a model's reading of the client.

**How it showed.** In a test whose cluster does not answer `Ack`, a `Flush` with a deadline of 10 ms had not returned after 30 s.

**Cause.** It waited on a mutex for the call that `Ack` had begun in the background. That call's limit grows during an outage, to as much as five minutes.

**Fix.** The wait also ends with the context.

**Test.** `client.TestFlushEndsWithItsContextBehindAnAckThatIsStuck`.
