package sink

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestComparisonsGetOnlyTheMemoryThatSinksLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := comparisons{room: 2}
		first, endFirst, _ := c.begin(t.Context())
		second, endSecond, _ := c.begin(t.Context())
		if c.setRoom(1); first.Err() != nil || !errors.Is(context.Cause(second), errNoRoomToCompare) {
			t.Fatalf("beside a new sink they have %v and %v", first.Err(), second.Err())
		}
		endSecond()
		began := time.Now()
		time.AfterFunc(time.Minute, endFirst)
		if _, _, err := c.begin(t.Context()); err != nil || time.Since(began) < time.Minute {
			t.Fatalf("a third waited %s, and got %v", time.Since(began), err)
		}
		c.setRoom(0)
		if _, _, err := c.begin(t.Context()); !errors.Is(err, errNoRoomToCompare) {
			t.Fatalf("with no room, got %v", err)
		}
	})
}

func TestHungComparisonsHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := comparisons{room: concurrentComparisons + 1}
		for hung := range c.room + 1 {
			ctx, giveUp := context.WithTimeout(t.Context(), time.Hour)
			_, _, err := c.begin(ctx)
			if giveUp(); hung < c.room && err != nil || hung == c.room && !errors.Is(err, errNoRoomToCompare) {
				t.Fatalf("beside %d that never end, got %v", hung, err)
			}
		}
	})
}

func TestAnAuditGivesWayToAComparison(t *testing.T) {
	c := comparisons{room: 1}
	audit, end, err := c.beginAudit(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(audit, end)
	_, end, err = c.begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer end()
	if c.setRoom(5); c.admit(&comparison{audit: true}) {
		t.Error("an audit begins beside a comparison")
	}
}

// A slice at a low --scan-rate can take hours.
func TestASlowAuditHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		c := comparisons{room: 4}
		for running := range c.room {
			audit, end, err := c.beginAudit(ctx)
			if err != nil {
				t.Fatalf("beside %d audits, got %v", running, err)
			}
			context.AfterFunc(audit, end)
		}
		if c.admit(&comparison{audit: true}) {
			t.Error("an audit begins with no memory for it")
		}
		if _, _, err := c.begin(ctx); err != nil {
			t.Errorf("no audit has given way: %v", err)
		}
	})
}
