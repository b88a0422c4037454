# Behind a huge transaction, a shard's history is read again at once

**Found by** the lab.

**How it showed.** `huge-transaction.yaml` fails `retry_rate` on four or five crowded cores, with 36 to 76 reads of the same history repeated too soon. Every row is right. Earlier builds [failed it too](../reading-history-once.md#a-large-transaction).

**Cause.** Not traced. We suspect reads that refuse a large message, and ask again with more memory.

**Open.** On eight cores that ran nothing else, one run kept every promise, and still had nine such reads. No fix was tried. No test asserts a rate. This shows it:

```sh
bin/fairfeed-lab run scenarios/huge-transaction.yaml
```
