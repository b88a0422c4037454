package placement

import "github.com/fairfeed/fairfeed/lab/store/control"

// gauges is placement's own part of the record at one moment.
type gauges struct {
	At         uint64
	OldestHold uint64
	Holds      int
}

func (s *server) measureLocked() {
	g := &gauges{At: s.oracle.now(), Holds: len(s.gc.holds), OldestHold: s.gc.oldest}
	s.commitLocked(&entry{Gauges: g})
}

// measured lets the last gauges stand for the buckets since, in which placement may have been down.
func (r *record) measured(g *gauges) {
	for at := r.gauges.At + control.Bucket; r.gauges.At != 0 && at < g.At; at += control.Bucket {
		r.bucket(at).OldestHold = r.gauges.OldestHold
	}
	r.bucket(g.At).OldestHold = g.OldestHold
	r.HoldsPeak = max(r.HoldsPeak, g.Holds)
	r.gauges = *g
}
