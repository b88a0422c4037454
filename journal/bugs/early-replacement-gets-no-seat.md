# A replacement that joined before the dead puller's lease had lapsed did not get its slices

**Found by** restoring a test. `9af86226` had ended its chance failures by waiting for the leases before the newcomer joined, and an independent review listed that as kinder.

**How it showed.** Without the wait, `TestNobodyWaitsForADeadPullerBesideOneThatCouldReplaceIt` hung within a few runs. The manual says that a puller with a new address gets a dead one's slices as soon as the lease has lapsed.

**The cause.** A supervisor can start the replacement within the 5 s of a lease. The coordinator then took it for one more puller, and recut the keys among all, the dead one included. When the lease lapsed there was no newcomer left, so the dead one's slices waited 30 s and its seat 5 minutes, and the keys were recut again. No row was at risk.

**The fix.** A newcomer gets no seat of its own while a seated puller does not answer, for at most two leases.

**The cost.** Beside a puller that keeps its lease and does not answer, a join and any relief wait up to 10 s.

**The test** is that one, without the wait.
