package puller

import (
	"context"
	"errors"
	"slices"
	"testing"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestASampleCountsTheSubscriptionsThatWantItsFirstKey(t *testing.T) {
	var samples []*peerv1.LoadSample
	for _, start := range []string{"", "b", "d", "f", "h"} {
		samples = append(samples, &peerv1.LoadSample{Start: []byte(start)})
	}
	var subs []*catalog.Subscription
	for _, ranges := range []keys.Set{
		{keys.Everything},
		{{Start: "b", End: "f"}},
		{{Start: "c", End: "e"}, {Start: "f1", End: "f2"}, {Start: "h", End: keys.Infinity}},
	} {
		sub := new(catalog.Subscription)
		sub.Ranges = ranges
		subs = append(subs, sub)
	}
	countReaders(samples, subs)
	var got []uint32
	for _, sample := range samples {
		got = append(got, sample.Readers)
	}
	if want := []uint32{1, 2, 3, 1, 2}; !slices.Equal(got, want) {
		t.Errorf("readers are %v, want %v", got, want)
	}
}

func TestAnInspectionStopsWhenItsCallerHasGone(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	var asked []string
	_, err := reportEach(ctx, []string{"a", "b", "c"}, func(name string) *peerv1.SubscriptionReport {
		if asked = append(asked, name); name == "b" {
			leave()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || len(asked) != 2 {
		t.Errorf("it reported on %v, and ended with %v", asked, err)
	}
}
