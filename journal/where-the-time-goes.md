# Where the main job's time goes

## The questions for separate machines

On one machine of 32 cores the lab takes 20, a delivery is a copy in memory, and the runs of the extremes are invalid because the lab is full. So:

1. In `larkspur-tables.yaml`, with real packets, how far is each phase from its limit, and who waits for whom?
2. Do a million changes a second, two million shards and 200,000 tables hold, once the lab has the cores that it needs?
3. Does three times Larkspur keep its promises with one machine throttled and another losing power?
