// Package tso converts the store's timestamps: Unix milliseconds << 18, plus a counter.
package tso

import (
	"math"
	"time"
)

const logicalBits = 18

// FromTime returns the first timestamp of t's millisecond.
func FromTime(t time.Time) uint64 { return uint64(t.UnixMilli()) << logicalBits }

// Time returns the millisecond in which ts was issued.
func Time(ts uint64) time.Time { return time.UnixMilli(int64(ts >> logicalBits)) }

// Add moves ts by d, stopping at zero.
func Add(ts uint64, d time.Duration) uint64 {
	return uint64(max(0, int64(ts)+d.Milliseconds()<<logicalBits))
}

// Sub returns how much later a is than b, or the nearest that a Duration can hold.
func Sub(a, b uint64) time.Duration {
	const most = math.MaxInt64 / int64(time.Millisecond)
	switch ms := int64(a>>logicalBits) - int64(b>>logicalBits); {
	case ms > most:
		return math.MaxInt64
	case ms < -most:
		return math.MinInt64
	default:
		return time.Duration(ms) * time.Millisecond
	}
}
