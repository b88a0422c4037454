# Another schema registry split a topic's keys

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** A tombstone matched nothing, and no registry could read the whole topic.

**Cause** Each key begins with its schema's id, which nothing stored.

**Fix** The register has the id and a digest of the schema. Another id for the same schema stops the sink. A topic from before this fix is known from its next row on.

**Test** `TestARegistryWithOtherIDsIsRefused`.
