# `Batches` repeated changes after a restart in the replay that follows a change of parts

**Found by** a model's reading, and shown by an independent model-run test of the clients.

**How it showed.** The consumer stored a batch from within the replay, and restarted. It then applied again what it had stored before the change.

**Cause.** That batch's position has one timestamp, and replaced one that covered more of the keys that stayed.

**Fix.** Until the replay has passed it, `Batches` adds that cover to each position, as a new field of the token.
Withholding batches until then was rejected: an exact snapshot would have had to wait on the disk, and a stream that opens again would have dropped what waited.

**Second fix.** The client used that cover only under the same parts, so a second change within the replay repeated 16,000 changes in an independent model-run test. Wherever the puller accepts a position of an earlier division, its plan now includes that cover, less the keys that are scanned again.

**Test.** `client.TestAPositionFromWithinAReplayStillCoversWhatWasStored` and `leg.TestASecondChangeOfPartsWithinAReplayKeepsWhatWasStored`.
