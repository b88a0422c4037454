# Five times Larkspur lags 11 to 46 s with a puller lost

**How it shows.** On 24 pullers with default flags, and one puller's power cut during the scan, the lag p99 was 10.7, 11.1 and 46 s. Every row was right.

**Cause.** The slowest machine could not keep up with its packets, while its host withheld two or three cores. [Separate machines](../scale.md) has the runs and the trials.

**Open.** An earlier build with one copy had 3.0 s on other machines, so second copies may be part of the cause.

**Scenario.** `journal/scenarios/fivefold.yaml`. No small test can show this, since it takes 24 pullers on machines of their own.
