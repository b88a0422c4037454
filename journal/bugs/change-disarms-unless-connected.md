# After a change in place, `unless_connected` displaced a healthy consumer

**Found by** an independent model-run test of takeovers, on real processes.

**How it showed.** A consumer stayed connected through `change --add-prefix`. When its puller later froze or was restarted, a standby was admitted, and the consumer stopped for good.

**Cause.** `lease.Connected` waits for a consumer that may be between pullers only if there has been one. It asked whether any had taken over in this epoch. A change in place begins an epoch and keeps its consumers.

**Fix.** It asks whether the part has ever had a session.

**Cost.** A consumer with `unless_connected` that comes within 2 seconds of a seek, an import or a change of parts waits out the rest of them. While a puller is silent, it waits a lease's term, as at any other time.

**Test.** `lease.TestAConsumerCountsAsConnectedAfterAChangeInPlace`.
