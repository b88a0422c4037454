package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// overfill reports whether five pullers end their streams too late. Each is sent bytesPerMS, and takes slowness times as long to read that.
func overfill(bytesPerMS, slowness int) error {
	const beganTS, pullers, quotaBytes = 1 << 50, 5, 512 << 20
	var b backlog
	var queued queuedAtNode
	var trueBytes int
	for read := 0; reasonToEnd(queued) == keep; read++ {
		ts, behindMS := tso.Add(beganTS, time.Duration(read)*time.Millisecond), read*(slowness-1)
		b.count(int64(bytesPerMS), ts)
		b.reached(ts, tso.Add(ts, time.Duration(behindMS)*time.Millisecond), 1)
		queued, trueBytes = queuedAtNode{b.rate(1) * float64(behindMS) / 1000, 1.0 / pullers}, pullers*bytesPerMS*behindMS
	}
	if trueBytes > quotaBytes {
		return fmt.Errorf("at 1/%d of the rate, the node has queued %d MiB by the time that the streams end", slowness, trueBytes>>20)
	}
	return nil
}

func TestPullersThatReadLittleOfABurstLeaveTheNodeRoom(t *testing.T) {
	for _, slowness := range []int{2, 5, 10, 20, 50, 100} {
		if err := overfill(20_000, slowness); err != nil {
			t.Error(err)
		}
	}
}

func TestABurstOfAGigabyteASecondLeavesTheNodeRoom(t *testing.T) {
	if err := overfill(200_000, 20); err != nil {
		t.Error(err)
	}
}

func TestABurstBehindABacklogLeavesTheNodeRoom(t *testing.T) {
	const beganTS, behindMS, usualBytesPerMS, burstBytesPerMS = 1 << 50, 20_000, 1000, 100_000
	var b backlog
	var err error
	for ms := 0; err == nil && reasonToEnd(queuedAtNode{b.rate(1) * behindMS / 1000, 1}) == keep; ms++ {
		ts := tso.Add(beganTS, time.Duration(ms)*time.Millisecond)
		b.count(usualBytesPerMS, ts)
		b.reached(ts, tso.Add(ts, behindMS*time.Millisecond), 1)
		if ms*burstBytesPerMS > 512<<20 {
			err = fmt.Errorf("the node is full %d ms into the burst", ms)
		}
	}
	testtool.KnownIssue(t, "burst-behind-a-backlog", err)
}

func TestAShardCountsByItsCatchUpUntilTheStreamHasReachedItsLiveRows(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.pass(time.Second)
		checkpoint := r.Now()
		r.resolve(checkpoint, left)
		r.pass(10 * time.Second)
		r.crash(1)
		r.nodes[1].markUp(idleStream{}, func(error) {})
		r.routerTurn(tikv.MaxLookup)
		row := committed("b", strings.Repeat("x", 10_000), checkpoint+10)
		r.send(left, row, initialized)
		caughtUpTS, b := r.Now(), &r.nodes[1].backlog
		r.resolve(checkpoint+20, left)
		if rate := b.rate(1); rate < 900 || rate > 1100 {
			r.t.Errorf("10,000 bytes in 10 s count as %v a second", rate)
		}
		r.resolve(caughtUpTS, left)
		if rate := b.rate(1); rate != 0 {
			r.t.Errorf("the shard still counts as %v bytes a second", rate)
		}
	})
}
