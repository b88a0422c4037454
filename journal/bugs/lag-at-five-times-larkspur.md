# Five times Larkspur lags 11 to 46 s with a puller lost

**How it shows.** On 24 pullers with default flags, and one puller's power cut during the scan, the lag p99 was 10.7, 11.1 and 46 s. Every row was right.

**Cause.** The slowest machine could not keep up with its packets, while its host withheld two or three cores. [Separate machines](../scale.md) has the runs and the trials.

**Open.** An earlier build with one copy had 3.0 s on other machines, so second copies may be part of the cause.

The same size was not played again. At three times, on 18 pullers with one throttled and another losing power, one run of `d28306a8` had a p99 of 3.0 s.
With two million shards on eight pullers, whose hosts withheld a third of their cores, [a killed puller](../lost-backlogs.md#two-million-shards-on-separate-machines) cost the streams that were reading 4 s.

Three times Larkspur, with one puller throttled and another losing power, [kept every promise in one of its last three runs](../separate-machines.md). In the worst, seven streams stayed for 15 s on a third puller whose host took five of its cores. That was not traced. Five times was not played again.

**Scenario.** `journal/scenarios/fivefold.yaml`. No small test can show this, since it takes 24 pullers on machines of their own.
