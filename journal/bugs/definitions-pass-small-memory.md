# Definitions that filled their share took a puller of 128 MiB past it

**Found by** a trial of [the budget for definitions](definitions-have-no-budget.md), and by an independent model-run test of it.

**How it showed.** A puller of 128 MiB rightly refused definitions that did not fit, and peaked at 151 MiB. Under 160 wide DDLs it peaked at 149, 155 and 157.

**Cause.** Their share was 48 MiB of a heap of 78, in which [about 50 may be live](large-rows-pass-small-memory-limit.md#under-random-faults). That left nothing for the JSON that was being read, or for history that a caller was still using.

**Fix.** The share leaves 62 MiB of the heap, and former definitions get half of what the present ones leave of it.

| 200 definitions of 1,000 columns | Share of 48 MiB | Of 26 |
|---|---|---|
| As new tables | 135 | 118 |
| As DDLs of one table | 126 | 117, and 127 after seeks and changes of rules across them |

Each figure is the peak of one run, with the smaller part for former definitions.

A share of 26 MiB was still too much. Its test failed in 4 of 9 runs of its package on a busy machine, with peaks of 130 to 134. The program's code is 41 MiB of that, where the shares allow for 32.
These are the peaks of 24 runs each, as new tables, on a busy machine:

| Change | Peak, MiB |
|---|---|
| None | 115 to 122 |
| The runtime's limit lowered by 10 MiB | 114 to 122. What is live sets the peak, so this was a wrong guess |
| 42 MiB for the code, in every share | 105 to 110. Not kept, since it shrinks the room for subscriptions that are already stored |
| **A share of 16 MiB** | 108 to 114 |

**Cost.** A puller of 128 MiB has room for about 55,000 columns, where it had 165,000. Limits from about 280 MiB on are as before.

**Test.** `test.TestMemoryLimitHoldsWhenDefinitionsDoNotFit`.
