# Closing a dropped table's index stopped OpenSearch's watermark

**Found by** an independent model-run test of the sinks. It came with `81634d8a`, and no release has it.

**How it showed.** An archive had kept a dropped table's index, and its operator closed that. No table got a watermark, and the status had a raw `index_closed_exception`.

**Cause.** A watermark needed proof of every index that had ever been written to. After a restart all were refreshed first, which failed before the message with the remedy.

**Fix.** Only the indexes of present tables need proof, and the refresh leaves closed ones to the inspection. The others are still inspected, so that a restore over one is noticed.

**Cost.** While an index is closed, each watermark decodes the tables' entries.

**Test.** `test/tables.TestOpenSearch`, "closed".
