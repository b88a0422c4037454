# Many tables in many parts passed the memory limit

**Found by** an independent model-run test of limits.

**How it showed.** A file sink of 16 parts followed 10,000 tables of 50 columns. A puller of 2 GiB passed 3 GiB, and did so again after each restart.

**Cause.** Each stream decoded and kept its own copy of every definition, and an encoded one beside it. Each part then built the JSON of them all at once.

**Fix.** A process keeps one copy of each definition, which it finds by a digest of its contents (`schema.Share`). The puller's history and all streams use it, in gateways and the Go client too. The pointers are weak, so no stream has to give anything back.
File sinks encode one definition at a time, and webhooks about one request's worth. The same run had 350 MiB of live heap. It peaked at 1,603 MiB, since the collector uses the room that the limit leaves.

**Cost.** Each definition that a stream receives is encoded again and hashed. A Go consumer must not change a `Table`, since the process's other streams have it too.
The one copy has [a budget of its own](definitions-have-no-budget.md).

**Test.** `pipeline.TestStreamsKeepOneCopyOfWhatTheirDefinitionsHaveInCommon` and `webhook.TestAListOfTablesIsEncodedOneRequestAtATime`.
