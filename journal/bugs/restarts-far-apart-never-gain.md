# A consumer whose runs were over 30 s apart never gained on a debt that outgrew the disk

**Found by** an independent model-run test of the core.

**How it showed.** A consumer owed 48 MB at a puller with 16 MiB of disk, and took 10 MB a run, as a cron job might. With 35 s between runs it had acknowledged nothing after five. With 20 s it had paid four fifths.

**Cause.** [Strides](restarting-consumer-outgrows-the-disk.md) are for a consumer that is known to have restarted within its debt. That knowledge went with its refill, after 30 s. So each run looked like the first, and got key order with no watermark.

**Fix.** Only the refill goes then. The debt and the stride are kept for the last 10,000 legs that left one, which takes about 3 MB. A seek voids them. A puller that restarts still forgets them, which costs the consumer a few runs.

**Tests.** `leg.TestAConsumerWhoseRunsAreFarApartCatchesUp` and `refill.TestOnlyTheLatestDebtorsOutlastTheirRefills`.
