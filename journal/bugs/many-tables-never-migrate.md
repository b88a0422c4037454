# A lineage of very many tables could not be migrated, or changed

**Found by** an independent model-run test of upgrades.

**How it showed.** With 45,000 long names, streams said that the list was too large, and so did the change that they advised.

**Cause.** A change first stored the former rules' list.

**Fix.** A command migrates in memory, and stores only its own list. Until then the subscription is `failed`, with that remedy.

**Test.** `view.TestALineageOfTooManyTablesTakesItsRemedy`.
