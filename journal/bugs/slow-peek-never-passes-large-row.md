# A slow peek never got past a large row while memory was short

**Found by** reading the code.

**How it showed.** A peek that paused 1.5 s over a large row was ended each time that it came back. `verify` reads as a peek too.

**Cause.** A consumer that was ended may stall twice as long on its return, but nothing was remembered of peeks.

**Fix.** The peeks of one part share such a record, apart from its consumer's. Gateways and relays, which the same lead suspected, already had one for their legs.

**Cost.** For five minutes after a slow peek was ended, a quick one of that part begins among the slow readers.

**Test.** `memory.TestASlowPeekThatComesBackIsGivenTimeForALargeRow`.
