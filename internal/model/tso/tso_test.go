package tso

import (
	"testing"
	"time"
)

func TestArithmetic(t *testing.T) {
	moment := time.UnixMilli(1_700_000_000_123)
	ts := FromTime(moment) + 7
	if ts != 445644800032243719 || !Time(ts).Equal(moment) {
		t.Errorf("%v is %d, which is %v", moment, ts, Time(ts))
	}
	for _, d := range []time.Duration{0, time.Millisecond, -time.Hour} {
		if moved := Add(ts, d); Sub(moved, ts) != d || Add(moved, -d) != ts {
			t.Errorf("adding %v moved it by %v", d, Sub(moved, ts))
		}
	}
	if got := Add(5, -time.Second); got != 0 {
		t.Errorf("a second before the beginning is %d, want 0", got)
	}
}
