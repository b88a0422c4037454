# A typo kept a narrowed token an administrator

**Found by** an independent model-run test of earlier suspects.

**How it showed.** `consumer TOKEN orders, refunds` left the token its former role.

**Cause.** A token on a wrong line kept its whole grant.

**Fix.** It keeps only the role and the subscriptions that the line repeats, so a stray comma still ends no stream that was meant to go on. A second line for a token narrows the first. With no `peer` line, only the token in use stays, since [the pullers need one](bad-peer-line-stops-sinks.md).

**Cost.** A misspelt role ends that token's streams. Deleting the only `peer` line revokes nothing, and sets `credentials_stale`: that token must be replaced.

**Test.** `security.TestAWrongLineGrantsNothingThatItWasTakingAway`.
