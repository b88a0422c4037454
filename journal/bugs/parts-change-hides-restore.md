# A change of parts after a failover left a hole under a watermark

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** A database failed over to a standby that was behind, and the sink was given two parts to catch up faster. The keys that stayed in part 0 kept the standby's rows for good. A restored folder did the same.

**Cause.** The change voided the stored position and reset the flag by which the sink knew that it had acknowledged. So the stream began at the acknowledged position, unchecked.

**Fix.** [Receipts](../receipts.md) outlast the change. Every part stops, also one whose own keys would all be scanned, since its watermark would suggest that all is well.

**Test.** `test/sinks.TestNoOperationHidesARestore`, "a change of parts", and `sink.TestWhereALedgerResumes`.
