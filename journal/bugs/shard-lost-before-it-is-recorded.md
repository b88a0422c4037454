# A shard that is lost before its split is recorded goes unnoticed

**Found by** `TestATablesShardThatIsLostWhileNoPullerRunsFailsItsSubscription`, which failed three times in four on an idle machine and passed on a busy one.

**How it shows.** A subscription is created and read, every puller is killed within a second, and an unsafe recovery replaces one of its shards. The subscription then goes on.

**Cause.** Pullers store which keys have been split once a second, or more slowly after a large write, and a stream's watermarks do not wait for that.
The test meant to wait for the record, but it read an export, which asks the store about the keys that the record lacks. It now reads the record, and the window has a test of its own.

**Options.**

| Option | Why not, or not yet |
|---|---|
| Hold a shard's watermark until its keys are recorded | Every new table would wait for a write to etcd, and would stop while etcd is away |
| Survey the keys at `create` | It lists 450,000 shards, and misses the tables that come later |
| Store an id from PD's allocator at each create and seek. A shard at version 1 with a later id is a rebuilt one | It needs no record, and has no window. But it replaces the record in stored exports too, and an id means nothing in another store, or after PD is restored |

No option is complete. The rebuilt shard is empty, so PD may merge it away while no puller runs, and no sign of the loss is left then.

**Test.** `tables.TestAShardThatIsLostBeforeItsSplitIsRecordedFailsItsSubscription`, an expected failure.
