# A shadow table came whole to a consumer that returned late after the upgrade

**Found by** an independent model-run test of the upgrade from `f4bab5e9`.

**How it showed.** An online schema change ran after the pullers' upgrade, and before the consumer's. Its withheld column was sent.

**Cause.** Rules with no lineage began one when a stream first opened, and took every table of that time for one that the copy had.

**Fix.** The first upgraded puller writes the time to PD's etcd. A lineage begins then, or at the acknowledged position if that is later. Where the history of both is gone, it still begins at the present.

**Cost.** One key.

**Test.** `tables.TestALineageBeginsAtTheUpgradeHoweverLateItIsMissed`.
