# Definitions that fill their share take a puller of 128 MiB past it

**Found by** a trial of [the budget for definitions](definitions-have-no-budget.md), and by an independent model-run test of it.

**How it shows.** A puller of 128 MiB rightly refused definitions that did not fit, and peaked at 151 MiB. Under 160 wide DDLs it peaked at 149, 155 and 157. Neither had a control.

**Open,** and not traced. Decoders and one commit's JSON are uncounted, and the share overlaps those of the buffers. It has no test, since a peak depends on when the collector runs.
