# `describe` and `shards` failed against a puller of `5f0f7990`

**Found by** an independent model-run test of the upgrade.

**Cause.** They ask for tables' names with a field that the release refuses.

**Fix.** They ask again without it. `describe --yaml` still fails there, since its file would lack the rules that tables inherit.

**Test.** `cli.TestAPullerOfTheLastReleaseCanBeAskedAboutASubscription`.
