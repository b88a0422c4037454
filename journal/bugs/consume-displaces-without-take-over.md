# Of two `consume --ack` that started together, one displaced the other

**Found by** an independent model-run test of the clients.

**How it showed.** In up to 16 of 25 tries both were admitted, and one ended with "another consumer has taken over".

**Cause.** A consumer counted as connected once it had a lease, which it takes after its takeover. The second found the part vacant in between.

**Fix.** If a part's session is under 2 s old, and no puller has seen its consumer come and go, the check waits for it. Pullers remember for a minute who has left, so a run that follows another at once does not wait.

Refusing whenever the session changes between two tries was rejected, since a try of the caller's own that timed out changes it too.

**Test.** `lease.TestAConsumerThatHasYetToTakeItsLeaseCountsAsConnected`.
