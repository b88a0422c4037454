package placement

import (
	"time"

	"github.com/fairfeed/fairfeed/lab/store/control"
)

// gauges is placement's own part of the record at one moment.
type gauges struct {
	At                          uint64
	OldestHold                  uint64
	Holds                       int
	SlowestHoldUpdate           time.Duration
	EtcdWrittenBytes, EtcdBytes int64
	EtcdFull                    bool
	SafepointReads              int64
}

func (s *server) measureLocked() {
	g := &gauges{At: s.oracle.now(), Holds: len(s.gc.holds), OldestHold: s.gc.oldest, SlowestHoldUpdate: s.gc.slowestUpdate}
	g.SafepointReads = s.gc.reads.Swap(0)
	s.etcd.measure(g)
	s.commitLocked(&entry{Gauges: g})
}

// measured lets the last gauges stand for the buckets since, in which placement may have been down.
func (r *record) measured(g *gauges) {
	for at := r.gauges.At + control.Bucket; r.gauges.At != 0 && at < g.At; at += control.Bucket {
		r.bucket(at).OldestHold = r.gauges.OldestHold
	}
	r.bucket(g.At).OldestHold = g.OldestHold
	r.HoldsPeak = max(r.HoldsPeak, g.Holds)
	r.SlowestHoldUpdate = max(r.SlowestHoldUpdate, g.SlowestHoldUpdate)
	r.SafepointReads += g.SafepointReads
	r.EtcdWrittenBytes += g.EtcdWrittenBytes
	r.EtcdPeakBytes, r.EtcdFull = max(r.EtcdPeakBytes, g.EtcdBytes), r.EtcdFull || g.EtcdFull
	r.gauges = *g
}
