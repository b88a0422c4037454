# Limits under 128 MiB were accepted and not kept

**Found by** a model-run reading of the manual, which said so.

**How it showed** A puller of 64 MiB had 107 MiB of live heap.

**Cause** The program's code takes over 32 MiB, and a puller gave itself 64 MiB beside that whatever it was told. A gateway left nothing for its code.

**Fix** Both refuse a limit under 128 MiB, and a gateway's heap leaves room for its code. The history check's even seeds ran with 64 MiB, and now have 128. Their buffers are half as large again, so the check [overfills them](../history-runs.md#checks-that-were-tightened).

**Test** `TestNoPullerIsGivenMoreRangesThanItsMemoryLimitHolds`.
