# An imported sink took the room of a running one

**Found by** an independent model-run test of the operator's tools.

**How it showed** With room for 16 parts, a sink of 8 lost two when an older one of 10 was imported.

**Cause** Sinks chose their places in the order of their ids, and an import keeps the old id.

**Fix** They choose in the order of their arrival, which is the later of the id and the last import. Refusing the import, as a create is refused, would have let one sink block a whole restore. Processes of the previous release still go by id, which matters only in an upgrade with too little room.

**Test** `TestAnImportedSinkCrowdsNobodyOut`.
