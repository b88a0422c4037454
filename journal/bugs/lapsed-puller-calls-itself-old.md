# A puller whose record has lapsed takes itself for an earlier release

**Found by** the history check, whose seed 9101 failed 3 runs of 7, and traced by an independent model-run test of the cluster.

**How it showed.** An import, or a create with `--table` or `--keys-only`, was refused for "a puller of an earlier release". The puller that it named was the one that answered.

**Cause.** While a member's record is absent from etcd, its view gets a stand-in. That was built apart from the record, and lacked the protocol, the memory limit and the zone. Seed 9101 imports just after etcd is lost, when every record is absent.

**Fix.** The stand-in is made from the record that the member would store, by the function that reads the stored ones. It costs nothing.

**A wrong guess.** The failure was first put down to a failed export, because the check panicked where it used one. See [the runs](../history-runs.md).

**Test.** `TestAPullerWhoseRecordIsAbsentDescribesItselfAsBefore`.
