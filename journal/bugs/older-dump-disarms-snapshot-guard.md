# A dump from before the upgrade took the readers' guard away

**Found by** an independent model-run test of upgrades. No release had it.

**How it showed.** A replica was restored from a dump that was taken under `f4bab5e9`. A reader then got a wrong total across a swap of tables, under a watermark.

**Cause.** The dump put back the former view, and left the newer tables. The sink went by their names alone.

**Fix.** Each new owner also checks that the view reads the guard, and replaces it if not.

**Cost.** One more query at each start.

**Test.** `test/replicas.TestRules`, "a view that an older dump has put back is renewed".
