package admin

import (
	"fmt"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAStatusLooksOnlyAtTheLacksThatItLists(t *testing.T) {
	out, looked := &fairfeedv1.Subscription{}, 0
	describe := func(struct{}) *fairfeedv1.Lack {
		looked++
		return &fairfeedv1.Lack{Database: "shop", Table: fmt.Sprint("t", looked), Reason: "it is new"}
	}
	addLacks(out, make([]struct{}, 1), describe)
	addLacks(out, make([]struct{}, 1_000_000), describe)
	if looked != maxListedLacks || len(out.Lacks) != maxListedLacks || out.LackCount != 1_000_001 {
		t.Errorf("it looked at %d, listed %d and counted %d", looked, len(out.Lacks), out.LackCount)
	}
	if got, want := lackSummary(out), "incomplete: shop.t1: it is new (and 1000000 more)"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
