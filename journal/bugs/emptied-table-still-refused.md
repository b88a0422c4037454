# A replica refused its predecessor's table although that was empty

**Found by** an independent model-run trial as a new user.

**How it showed.** The remedy "empty it first" ended in "belongs to another subscription".

**Cause.** Ownership was checked before the rows.

**Fix.** An empty table goes to a later subscription of the same name. Under another name its owner may be alive, so that still needs `adopt=true`.

**Cost.** None.

**Test.** `test/replicas.TestRules`, "an emptied table goes only to a successor of the same name".
