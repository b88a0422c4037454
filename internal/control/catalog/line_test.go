package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestASnapshotThatKeepsBeginningAgainLosesItsPlaceOnceItHasHadItsTurn(t *testing.T) {
	var runs []admission.Run
	for letter := 'a'; letter < 'z'; letter++ {
		runs = append(runs, admission.Run{Range: span(string(letter), string(letter+1)), Shards: 1})
	}
	w, census := newWorld(t), admission.NewCensus(runs)
	subs := map[string]*Subscription{}
	for _, name := range []string{"old", "young"} {
		subs[name] = must(w.Create(w.ctx, spec(name, 1, span("a", "z")), census))
	}
	for step, try := range []struct{ name, readUpTo, thenFirst string }{
		{"old", "a", "old"},
		{"old", "s", "old"}, // Its turn may have come just before its history went.
		{"young", "b", "old"},
		{"old", "s", "young"},
		{"young", "s", "young"},
		{"old", "b", "young"},
		{"young", "s", "old"},
	} {
		sub := must(w.TakeOver(w.ctx, try.name, 0, nil))
		check(t, w.Ack(w.ctx, try.name, token(sub, 0, sub.StartTS, span(try.readUpTo, "z"))))
		subs[try.name] = must(w.Seek(w.ctx, sub, 0, true, census))
		if first := subs[try.thenFirst].Ticket().Rank(); first != min(subs["old"].Ticket().Rank(), subs["young"].Ticket().Rank()) {
			t.Fatalf("after step %d, %q is not first", step, try.thenFirst)
		}
	}
}

func TestTheFirstCohortLastsUntilItsCreatesPause(t *testing.T) {
	w := newStillWorld(t)
	var subs []*Subscription
	for i, pause := range []int{0, 3, 3, 3, 9, 1} {
		w.fake.Advance(time.Duration(pause) * time.Second)
		subs = append(subs, must(w.Create(w.ctx, spec(fmt.Sprint("s", i), 1, span("a", "z")), admission.Census{})))
	}
	for i, sub := range subs {
		if end := w.FirstCohortEnd(); sub.CreateTime.Before(end) != (i < 4) {
			t.Errorf("%s was created at %v, and the cohort ends at %v", sub.Name, sub.CreateTime, end)
		}
	}
}
