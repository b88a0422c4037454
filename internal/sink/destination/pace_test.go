package destination

import (
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestPiecesGrowAgainWhenTheRoundTripIsMostOfTheTimeout(t *testing.T) {
	const timeout, mostBytes = 10 * time.Second, 1 << 20
	var pace Pace
	pace.Start(mostBytes, mostBytes)
	pace.Succeeded(mostBytes, time.Millisecond, timeout)
	for pace.Size() > 100 {
		pace.TimedOut(pace.Size())
	}
	for range 200 {
		pace.Succeeded(pace.Size(), 8*time.Second, timeout)
	}
	if pace.Size() < mostBytes {
		t.Errorf("pieces have %d bytes", pace.Size())
	}
}

// Whatever a destination's speed, round trip and limit on size, pieces soon stop failing, and are near the largest that work.
func TestPiecesFitAnyDestination(t *testing.T) {
	const timeout, rowBytes, mostBytes = 10 * time.Second, 100, 16 << 20
	rapid.Check(t, func(t *rapid.T) {
		bytesPerSecond := float64(rapid.IntRange(1000, 1<<30).Draw(t, "speed"))
		roundTrip := time.Duration(rapid.IntRange(0, 6000).Draw(t, "round trip")) * time.Millisecond
		limit := rapid.IntRange(rowBytes, 1<<30).Draw(t, "limit")
		var pace Pace
		pace.Start(rapid.IntRange(1, mostBytes).Draw(t, "first"), mostBytes)
		for piece := range 200 {
			bytes := max(pace.Size(), rowBytes)
			elapsed := roundTrip + time.Duration(float64(bytes)/bytesPerSecond*float64(time.Second))
			switch {
			case bytes <= limit && elapsed <= timeout:
				pace.Succeeded(bytes, elapsed, timeout)
			case piece >= 60:
				t.Fatalf("piece %d, of %d bytes, still fails", piece, bytes)
			case bytes > limit:
				pace.TooLarge(bytes)
			default:
				pace.TimedOut(bytes)
			}
		}
		if best := min(int((timeout-roundTrip).Seconds()*bytesPerSecond), limit, mostBytes); pace.Size() < best/3 {
			t.Fatalf("pieces have %d bytes, and could have %d", pace.Size(), best)
		}
	})
}

// The limit may show itself in any way, and outages of any length come between.
func TestALimitIsSeldomMetAndAnOutageIsSoonForgotten(t *testing.T) {
	const rowBytes, mostBytes = 100, 1 << 20
	rapid.Check(t, func(t *rapid.T) {
		var pace Pace
		pace.Start(rapid.IntRange(rowBytes, mostBytes).Draw(t, "first"), mostBytes)
		limit := rapid.IntRange(rowBytes, 2*mostBytes).Draw(t, "limit")
		fail := []func(int){pace.Failed, pace.TimedOut, pace.TooLarge}[rapid.IntRange(0, 2).Draw(t, "way")]
		for range 4 {
			failures, carried := 0, 0
			for range 1000 {
				if bytes := max(pace.Size(), rowBytes); bytes > limit {
					fail(bytes)
					failures++
				} else {
					pace.Succeeded(bytes, time.Millisecond, time.Second)
					carried += bytes
				}
			}
			if failures > 40 || carried < 400*min(limit, mostBytes) {
				t.Fatalf("of 1,000 pieces %d failed, and the others carried %d bytes", failures, carried)
			}
			for range rapid.IntRange(1, 30).Draw(t, "outage") {
				pace.Failed(max(pace.Size(), rowBytes))
			}
		}
	})
}

func TestARaisedLimitIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace Pace
		pace.Start(1000, 1000)
		pace.TooLarge(100)
		for _, want := range []int{50, 1000} {
			time.Sleep(longestHold * 2 / 3)
			for range 100 {
				pace.Succeeded(pace.Size(), time.Millisecond, time.Second)
				pace.Settled()
			}
			if pace.Size() != want {
				t.Errorf("pieces have %d bytes, want %d", pace.Size(), want)
			}
		}
	})
}
