# A step of PD's clock ended the wait for a witness

**Found by** a model's reading of the code. A test of the catalog then showed it.

**How it showed.** A puller with an empty disk began its [roll call](../roll-call.md), PD's clock stepped forward, and the puller served at once. A machine that has just been restored is a likely one to set its clock.

**Cause.** The 75 s were counted in the store's timestamps.

**Fix.** That wait also needs a lease of etcd to run out, as a listing does. The wait of 3 s still goes by timestamps alone.

**Cost.** The wait can be a second longer.

**Test.** `catalog.TestAStepOfPDsClockEndsNoRollCall`.
