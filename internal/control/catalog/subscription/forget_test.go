package subscription

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestARescanThatIsTooLargeToKeepIsKeptInOutline(t *testing.T) {
	huge := keys.Set{span("c", "d"), span("e", "f"+string(make([]byte, MaxRangeBytes/4))), span("g", "h")}
	rescanned := Editions{}.With(Edit{Edition: 100, Scan: huge, Rescan: huge})
	e := Standing{Subscription: &Subscription{Shape: &Shape{Editions: rescanned}}, Progress: Progress{{TS: 200, Edition: 100}}}
	kept := e.ForgetOldEdits(Horizon{Held: 50, Safepoint: 50})
	if kept.KeyBytes() > MaxFormerBytes || !kept.Knows(100) || kept.Knows(0) {
		t.Errorf("it keeps %d bytes, from edition %d on", kept.KeyBytes(), kept.Base)
	}
	if missed := huge.Subtract(kept.ForReplay(60, Horizon{}, nil).RescannedAfter(60)); len(missed) > 0 {
		t.Errorf("a replay leaves %d ranges unscanned", len(missed))
	}
}

func span(start, end string) keys.Range { return keys.Range{Start: start, End: end} }
