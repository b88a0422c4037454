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

func TestSubAgreesWithTheTimesEvenBeyondWhatADurationHolds(t *testing.T) {
	stamps := []uint64{0, 1, 1 << logicalBits, 470e15, 470e15 + 1e9, 1 << 62, 1<<64 - 1}
	for _, a := range stamps {
		for _, b := range stamps {
			if got, want := Sub(a, b), Time(a).Sub(Time(b)); got != want {
				t.Errorf("%d less %d is %v, want %v", a, b, got, want)
			}
		}
	}
}
