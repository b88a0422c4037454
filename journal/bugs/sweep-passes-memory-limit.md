# Reading a compressed topic back took a puller to over twice its memory limit

**Found by** an independent model-run test of the Kafka sink.

**How it showed** With `compression=zstd` and rows that compress well, a removal took a puller of 256 MiB to over 600.

**Cause** A fetch was bounded on the wire, and the client unpacked all of it, and the next, before handing over a record.

**Fix** The sweep makes its own fetches, and unpacks one batch at a time. See [the account of the clear](../kafka-clear.md).

**Test** `TestAClearUnpacksOneBatchAtATime`.
