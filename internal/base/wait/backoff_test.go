package wait

import (
	"testing"
	"time"
)

func TestBackoffGrowsToItsLimitWithJitter(t *testing.T) {
	backoff := Backoff{First: 100 * time.Millisecond, Max: time.Second}
	for failures, least := range map[int]time.Duration{0: 0, 1: backoff.First, 3: 225 * time.Millisecond, 7: backoff.Max, 1 << 30: backoff.Max} {
		pauses := make(map[time.Duration]bool)
		for range 100 {
			pause := backoff.Delay(failures)
			if pause < least || pause > least+least/4 {
				t.Fatalf("the pause after %d failures is %v, want %v and up to a quarter more", failures, pause, least)
			}
			pauses[pause] = true
		}
		if failures > 0 && len(pauses) == 1 {
			t.Errorf("the pause after %d failures is always the same", failures)
		}
	}
}
