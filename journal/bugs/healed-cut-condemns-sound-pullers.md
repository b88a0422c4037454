# After a cut had healed, sound pullers were called slow and lost their keys

**Found by** an independent model-run test of zones and cuts.

**How it showed.** Three pullers with no second copies lost each other for 15 s. Afterwards the stream stayed at its substitute, and the other two lost their keys. When one of them then lost the store, every stream stood for the whole of that cut.

**Cause.** A stream's record of the pullers that it has left was by puller, and any piece prolonged it if that puller was not abreast. An heir with no copy never is, so each puller was barred from its own slices as the heir of others. The probes then reported the record itself as a measurement. The sound pullers seemed late, and no piece moves from one late puller to another.

**Fix.** The record ends by its own clock, and only says which pullers to pass over. Each piece keeps what it has measured of the puller that it left, on its own keys, and reports only that. A verdict travels in heartbeats as itself, and no longer as a delay of a second.

**Tests.** `merge.TestAStreamReturnsFromASubstituteAfterACutAndBlamesNobody`.
