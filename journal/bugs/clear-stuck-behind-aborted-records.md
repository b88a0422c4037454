# A clear never got past aborted records that took longer than `write-timeout` to read

**Found by** an independent model-run test of the Kafka sink.

**How it showed** On a link of 500 KB a second every try ended in "no answer within 10s", though the broker sent throughout.

**Cause** The deadline and the bookmark moved only when the client returned records, and it drops aborted ones in silence.

**Fix** The sweep skips aborted transactions itself, so the bookmark moves with each batch. Every byte that arrives renews the deadline, since one batch may also take longer than that. The manual's advice to raise the timeout for slow brokers is gone.

**Test** `TestAClearGetsPastWhatTakesLongerThanTheTimeoutToRead`.

**A second cause.** The clear then took 129 to 131 s, where the first reproduction allows 120. Reading the topic takes 65 s on that link, and each of two parts read it.

**Its fix.** The parts of one process share each fetch. One that is up to eight fetches ahead waits for the others, so nothing is cached. The reproduction now passes unchanged.
A part waits only for one that is at an offset which it has itself asked for. Otherwise two whose fetches end at different offsets would pass each other in turns.

**Cost.** Those parts read at the pace of the slowest. Parts in other processes still read for themselves, as all do before Kafka 2.8.

**Test.** `TestPartsOfOneProcessShareTheFetchesOfAClear`.
