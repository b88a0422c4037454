# A listed key was deleted though another partition had taken it

**Found by** an independent model-run test of [the list of skipped rows](skipped-changes-hide-inherited-rows.md), by reading. It was shown on the sink alone, since the lab's SQL front has no global indexes. `f4bab5e9` has no such list.

**How it showed.** A seek skipped the delete of a key in one partition. The key then came to another, as a global index allows. When the first partition was dropped, readers got a delete of the living row.

**Cause.** The list is by partition, and its rows were deleted whatever had since become of their keys.

**Fix.** If the table's key is not clustered and some partitions stay, the sink reads those from the store, and spares each listed key that they have.

**Cost.** That is a scan of those partitions for each 4 MiB of listed keys, even if the index is local. The sink delivers nothing meanwhile.

**Test.** `kafka.TestAListedKeyThatAnotherPartitionHasTakenStays`.
