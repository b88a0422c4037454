package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestPullersThatReadATwentiethOfABurstLeaveTheNodeRoom(t *testing.T) {
	const (
		beganTS, pullers, quotaBytes = 1 << 50, 5, 512 << 20
		// Each puller is sent bytesPerMS, and takes slowness times as long to read that.
		bytesPerMS, slowness = 20_000, 20
	)
	var b backlog
	var queued queuedAtNode
	var trueBytes int
	for read := 0; reasonToEnd(queued) == keep; read++ {
		ts, behindMS := tso.Add(beganTS, time.Duration(read)*time.Millisecond), read*(slowness-1)
		b.count(bytesPerMS, ts)
		b.reached(ts, 1)
		queued, trueBytes = queuedAtNode{b.rate(1) * float64(behindMS) / 1000, 1.0 / pullers}, pullers*bytesPerMS*behindMS
	}
	var wrong error
	if trueBytes > quotaBytes {
		wrong = fmt.Errorf("the node has queued %d MiB by the time that the streams end", trueBytes>>20)
	}
	testtool.KnownIssue(t, "burst-fills-the-nodes-quota", wrong)
}
