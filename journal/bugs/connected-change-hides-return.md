# A change that a consumer stayed connected for hid its return

**Found by** an independent model-run test of [the mend at a takeover](unpaused-return-freezes-consumer.md).

**How it showed.** A consumer read in a second cluster while the first started again and mended. Its keys were changed in the second, and it then went back. It got a lower epoch, and its copy froze.

**Cause.** The witnesses heard of a consumer's epoch only after a takeover in it, and a change in place needs none.

**Fix.** They hear of every epoch once a consumer has come since the create or the import.

**Cost.** A change of a leftover that nobody reads any more can cost the other cluster's consumer one refill, if that has not read on since.

**Test.** `catalog.TestAReturnIsMendedAfterAChangeThatItsConsumerStayedConnectedFor`.
