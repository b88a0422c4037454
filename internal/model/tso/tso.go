// Package tso converts the store's timestamps: Unix milliseconds << 18, plus a counter.
package tso

import "time"

const logicalBits = 18

// FromTime returns the first timestamp of t's millisecond.
func FromTime(t time.Time) uint64 { return uint64(t.UnixMilli()) << logicalBits }

// Time returns the millisecond in which ts was issued.
func Time(ts uint64) time.Time { return time.UnixMilli(int64(ts >> logicalBits)) }

// Add moves ts by d, stopping at zero.
func Add(ts uint64, d time.Duration) uint64 {
	return uint64(max(0, int64(ts)+d.Milliseconds()<<logicalBits))
}

// Sub returns how much later a is than b.
func Sub(a, b uint64) time.Duration { return Time(a).Sub(Time(b)) }
