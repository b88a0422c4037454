# One puller's partition from placement ended everyone's hold

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With `--etcd`, the oldest puller was cut off from the placement server alone. A fresh consumer of another puller was away for half of `--hold-ttl`, and came back to `OUT_OF_RANGE`.

**Cause.** The oldest member kept the hold, and membership rests on etcd alone. Nothing asked whether the keeper did its work.

**Fix.** The keeper is judged by its record, which it writes at least once a minute while anything is held. Any puller that has seen two such intervals pass without a write begins a term, and leads until the oldest begins one again.
Time in which that puller could not reach placement itself does not count. Two leaders at once were already harmless.

Having the keeper resign when its calls fail was rejected: it covers only the failures that the keeper notices.

**Test.** `catalog.TestAnotherPullerKeepsTheHoldWhileTheChosenOneCannot`.
