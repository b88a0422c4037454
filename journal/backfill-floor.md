# Why backfills miss their floor

Each figure is one run. The goals are 1.1 times the floor, and 1 GB for each second of a puller's CPU. **Neither is met.**

## Tables against raw keys

The newcomer of `larkspur-tables.yaml` was live in 1.21 times its floor of 101 s, in each of two runs on 32 cores. With raw keys it takes 1.08.

We had suspected the scan. It ends after about 110 s, as with raw keys. The other 12 s are the catch-up, in which the consumer reads the 40 million changes of the meantime.
That is bound by the consumer: of its profile then, decoding is 21%, rendering the cells for the lab 9%, the lab's check 20% and the client's merging 11%. More parts, or a rolling snapshot, should avoid it. Neither was run.

## A terabyte

| Run | Cores | Times the floor | GB for each second of CPU |
|---|---|---|---|
| A tenth of `terabyte.yaml`'s data | 32, EPYC | 1.29 | About 0.5 |
| [terabyte-slice.yaml](scenarios/terabyte-slice.yaml) | 4, Xeon, shared with the store | 1.14 | 0.30 |

In the first, about 5 s are the start and the tail, and between them the scan runs at 90% of the floor's rate. The whole terabyte was not run.
The pullers' profile is flat: writing to sockets 25%, reading them 10, cutting pages 8 and filtering them 6. So 1 GB takes [pages that go out as they came](page-copies.md#what-is-left).

Pages of up to 4 MiB, in place of 2, were run side by side on 16 cores each. Both were live after 97 s, but the host took a quarter of the CPU, so that says little. They were not kept.
