# A sink lost its pullers when all got new addresses

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The only puller of a `--sinks=only` process came back at another address. Nothing more was delivered, and the sink said `delivering`.

**Cause.** An attempt read the addresses once, and its client retried those for ever, in silence.

**Fix.** Once all of its client's calls have failed for 5 s, a part says `retrying` with the last failure, and reads the addresses again. If there is a new one, it starts another attempt.
Ending every such attempt would be simpler. But a client's patience with a slow plan grows with each try, and would begin again each time.

**Cost.** Two reads of etcd for each attempt, and one every 5 s for each part that no puller serves.

**Test.** `TestASinkProcessFindsAPullerThatServesIt` in `test`.
