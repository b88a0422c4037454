# A puller of `ef3b092d` passed a stop at a rename

**Found by** an independent model-run test of restores and upgrades.

**How it showed.** In a rolling upgrade a replica was created with `--renames=stop`. The upgraded puller died, and the old one dropped the renamed table.

**Cause.** That stop was not among the things that wait for the last upgrade. As the default, it could not be.

**Fix.** No process starts beside one from before `5f0f7990`. It says which to stop, and has written nothing. Once one has started, the catalog's format refuses the others. The script that showed it [was replaced](../reproductions/upkeep-old-puller-ignores-rename-stop.patch).

**Cost.** An upgrade from `ef3b092d` needs a stop of all processes, or goes through `5f0f7990`.

**Test.** `puller.TestAnOldProcessThatRunsOnlySinksCountsAsOlder` and `tables.TestUpgradeAfterAStop`.
