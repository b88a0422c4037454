# Reads of history held messages that no budget counted

**Found by** a model-run trial of `--memory-limit` on a store of many nodes.

**How it showed.** A second subscription began 30 s back, on 48 nodes whose 96 shards had each taken a row of 5 MB. A puller of 256 MiB peaked at 407 to 417 MiB.

**Cause.** A read took memory for its page, which may be 64 KiB. But no request bounds what a node sends: a message can have 8 MiB, gRPC holds it twice, and a row of it is then copied. Every slot of every node could bring one at once.

**Fix.** As a snapshot's page does, a read refuses a message that is larger than it has taken memory for, and asks the gate again for more. Its job's next reads ask for as much, and for less again as messages shrink. Messages of up to 256 KiB stay free.
The same run peaked at 217 MiB, and at 116 with a limit of 128.

A first version bounded every read, and let one ask for more than all of a small gate. The history check's seed 4056 then broke `delivered` in two runs of two, though beside other work, with newcomers left waiting.
So two of a puller's reads take any message, as every stage lets in a row of any size, and the others ask for at most a quarter of the gate. That seed then passed, in one run.

Reserving the worst case for every read would have left the default limit a dozen reads at a time, however small their shards.

**Cost.** A refusal wastes that read, and its slot for 200 ms. Fewer reads of large messages run at once. That run took 14 s before, and 10 after.

**Tests.** `backfill.TestAReadOfHistoryTakesMemoryForItsMessagesFirst` and `tikv.TestAHistoryReadRefusesAMessageOverItsLimit`.
