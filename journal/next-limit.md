# The next limit: two million shards, and three times Larkspur

## The questions for separate machines

Both scenarios fill the lab's share of 32 cores, so no run of them on one machine has been valid.

1. With cores to spare for the lab, what makes the others late in `extremes/two-million-shards.yaml`: the scan, the lost puller or the mass return?
2. Once that is fixed, is their lag under 5 s?
3. Does `threefold.yaml` keep its promises three times over with real packets?
