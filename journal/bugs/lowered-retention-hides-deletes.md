# A retention that was lowered under a running sink hid deletes

**Found by** an independent test of what the manual admits.

**How it showed** With `delete.retention.ms=1000`, a reader who was away for 25 s kept a deleted row.

**Cause** The setting was read only when a topic was new to the sink.

**Fix** A writer reads the settings of a hundred topics every 10 s, and stops. The tombstones that are there by then cannot be saved.

**Test** `TestARetentionThatIsLoweredStopsARunningSink`.
