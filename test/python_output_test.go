package test

import "testing"

func TestPythonConsumerAcknowledgesNothingThatAPipeStillHolds(t *testing.T) {
	sh, tail := newPythonShell(t)
	tail += `piped-out "$FAIRFEED_SERVER"`
	sh.ok(`put piped-out/1 a; fairfeed subscription create piped-out --prefix piped-out/`)
	sh.fails(tail+` | { until read -t 0; do sleep 0.1; done; sleep 3; }`, "reader has gone")
	sh.start(tail).await("b'piped-out/1'")
}

func TestPythonConsumerSaysWhichKeysOfAHashedRangeAreCleared(t *testing.T) {
	sh, tail := newPythonShell(t)
	sh.ok(`fairfeed subscription create halved --prefix halved/ --parts 2`)
	sh.start(tail + `halved "$FAIRFEED_SERVER"`).await("CLEAR b'halved/' b'halved0' WHERE crc32(key) % 2 == ")
}
