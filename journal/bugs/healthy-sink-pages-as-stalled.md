# A healthy sink with a long flush interval paged as stalled

**Found by** an independent model-run test of the operator's tools.

**How it showed** With `flush-interval=10m`, the critical `ConsumerStalled` fired in every interval, and `describe` blamed "its consumer".

**Cause** The delay allowed for etcd's write budget, but not for the time that a sink is told to keep rows.

**Fix** The interval is subtracted, and within it the status waits "for the sink's next flush". Past it, the status names the sink and its destination. Leaving sinks out of the rule would have lost the alert for one that hangs.

**Test** `TestASinkIsNotStalledWithinItsFlushInterval`.
