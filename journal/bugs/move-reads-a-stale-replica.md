# Under segment replication, OpenSearch's moves and sweeps missed rows

**Found by** an independent model-run test of the sinks.

**How it showed.** On two healthy nodes with `replication.type: SEGMENT`, an archive lost kept rows at a rotation, and a mirror kept truncated ones.

**Cause.** A refresh reaches such a replica only later, and the sink's searches could go to it.

**Fix.** Every search of the sink's asks the primaries. The manual says that readers of such an index must too.

**Test.** The proxy of `TestOpenSearch/piped` refuses any other search. The script with two nodes was rerun.
