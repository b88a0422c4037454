# Definitions that filled their share took a puller of 128 MiB past it

**Found by** a trial of [the budget for definitions](definitions-have-no-budget.md), and by an independent model-run test of it.

**How it showed.** A puller of 128 MiB rightly refused definitions that did not fit, and peaked at 151 MiB. Under 160 wide DDLs it peaked at 149, 155 and 157.

**Cause.** Their share was 48 MiB of a heap of 78, in which [about 50 may be live](large-rows-pass-small-memory-limit.md#under-random-faults). That left nothing for the JSON that was being read, or for history that a caller was still using.

**Fix.** The share leaves 52 MiB of the heap, and former definitions get half of what the present ones leave of it.

| 200 definitions of 1,000 columns | Share of 48 MiB | Of 26 |
|---|---|---|
| As new tables | 135 | 118 |
| As DDLs of one table | 126 | 117, and 127 after seeks and changes of rules across them |

Each figure is the peak of one run, with the smaller part for former definitions.

**Cost.** A puller of 128 MiB has room for about 90,000 columns, where it had 165,000. Limits from about 225 MiB on are as before.

**Test.** `test.TestMemoryLimitHoldsWhenDefinitionsDoNotFit`.
