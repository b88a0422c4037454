# An epoch just before a rescan's shows an Iceberg table empty

**Found by** [the last check](../last-check.md), which read each snapshot at its watermark.

**How it showed.** Two tables swap their names, so the sink asks for their rows again. If an operator's change came in the second before that, readers saw both tables empty under a watermark, for about four seconds. The copy ended right.

**Cause.** The sink began the operator's epoch, and asked a puller whether the rows were still to come. The puller answered for the latest epoch, which was the rescan's. So the sink dropped its old rows, and its own stream, which owed none, let it publish.

**Fixed.** `addressed.Owe` now also asks etcd for the epoch. If that is later than the stream's, the sink begins again. Redis and OpenSearch share the rule, although the check saw no wrong read there.

**Test.** `iceberg.TestAnEpochBeforeTheRescansShowsNoEmptiedTable`.
