# A successor asked only a dead puller for its turn, and waited a minute

**Found by** an independent model-run test of the fixes to the clients.

**How it showed.** One of a gateway's two pullers was down. While a successor waited for its turn, another caller gave up on the live one. The successor then waited for the longest time that a lease can go on, and not 5 s.

**Cause.** The client asked whichever puller was next for ordinary calls, and relied on the lease's renewals to move on from a dead one. But the renewals stay with their puller for as long as it answers, while any other call can move that choice.

**Fix.** It asks the puller at which it holds its lease. Moving on after an error would not do for a frozen puller, whose silence looks like a turn that has not come.

**Test.** `client.TestSuccessorAsksForItsTurnWhereItHoldsItsLease`.
