package control

import (
	"math"
	"time"
)

// Messages describes those of one kind that pullers were sent, so that two builds of the store can be compared.
type Messages struct {
	Count, Bytes int64
	// Times holds a stream's gaps between bursts of live rows or of resolved timestamps.
	// For catch-ups and pages it holds how long each kept its slot.
	Times Spread
}

func (m *Messages) add(other Messages) {
	m.Count += other.Count
	m.Bytes += other.Bytes
	m.Times = Spread{m.Times.Count + other.Times.Count, m.Times.Sum + other.Times.Sum, m.Times.Squares + other.Times.Squares}
}

// Spread sums up some times, in seconds.
type Spread struct{ Count, Sum, Squares float64 }

// Add enters a time.
func (s *Spread) Add(d time.Duration) {
	*s = Spread{s.Count + 1, s.Sum + d.Seconds(), s.Squares + d.Seconds()*d.Seconds()}
}

// Mean is 0 if there are no times.
func (s Spread) Mean() float64 { return s.Sum / max(s.Count, 1) }

// Deviation is the standard one.
func (s Spread) Deviation() float64 {
	return math.Sqrt(max(s.Squares/max(s.Count, 1)-s.Mean()*s.Mean(), 0))
}
