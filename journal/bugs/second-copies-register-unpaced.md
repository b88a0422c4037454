# Registering second copies overloaded their puller

**Found by** profiles and logs of `scenarios/threefold.yaml` and `scenarios/extremes/two-million-shards.yaml`.

**How it showed.** A puller took up copies, was late within seconds, and gave them up. Consumers were sent away and slices moved. Cold starts took 41 and 62 s, against 21 with no copies on a quieter host, and one puller was 17 s late after it tried again.

**Cause.** Hundreds of thousands of registrations went at the store's pace. They pass no gate, so the puller took them for live work that did not fit. It held them only once a queue had stood for 0.3 s.

**Fix.** Each tenth of a second, a puller allows as many as its idle CPU pays for, and it takes up no more each second than that. A copy that the CPU has cut short gives way to a snapshot, at the same pace. [The journal](../next-limit.md#second-copies-or-the-scan) has the options.

**Cost.** Copies are whole later. With two million shards on a busy machine, the last were registered 25 s after the cold start, and not 5 s. A puller that dies before then is taken over more slowly.

**Tests.** Those in `internal/control/standby/pace_test.go`, and `TestOnlySoManyStandbysStartAsAreAllowed` in `internal/schedule/slots`.
