# A cluster that was cut off from PD started a sink that another had claimed

**Found by** an independent model-run test of the operator's tools, once.

**How it showed.** The former owner's sink opened its destination, and so ended the new owner's session at PostgreSQL. It got no rows, and the copies stayed right.

**Cause.** A takeover went by the last verdict of the ledger, however old. Only the legs asked whether the process was still listed.

**Fix.** A takeover asks that too, for sinks and consumers alike.

**Cost.** A process that has not reached PD for a minute starts no sink.

**Test.** `catalog.TestAProcessThatHasLostTheLedgerStartsNoSink`.
