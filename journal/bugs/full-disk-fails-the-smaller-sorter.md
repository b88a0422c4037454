# A stream that filled the shared disk could make a small one fail

**Found by** a model's reading of the code. It was a lead, and a unit test then showed it. It was not played on real processes.

**How it showed.** Streams with `transactions` share a puller's or a gateway's memory and disk. Once one had filled the disk, it went on into the memory. Whichever added the last bytes got `RESOURCE_EXHAUSTED`, though it held one row.

**Cause.** A sorter that uses the disk leaves half of the memory to the others. But it ignored a failed write while any memory was left, and kept up to 48 MiB however small the whole was.

**Fix.** A failed write is an error at once, and the half is left whenever the disk has no room for more. So the sorter that has filled the disk fails first. It also no longer sorts its memory again for each message.

**Cost.** A sorter whose disk is full holds up to half of the memory less before it fails. A second one that needs the disk meanwhile still fails too, with the limit to raise.

**Test.** `sorter.TestASorterThatFillsTheDiskFailsBeforeOneThatHoldsLittle`.
