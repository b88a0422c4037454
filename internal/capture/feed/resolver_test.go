package feed

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestInquiryRetriesOnlyItsFirstTimeouts(t *testing.T) {
	errRefused := errors.New("refused")
	for name, test := range map[string]struct {
		hangs    int
		alive    time.Duration
		refusal  error
		want     error
		wantAsks []uint64
	}{
		"dead":             {wantAsks: []uint64{1, 2}},
		"alive":            {alive: time.Second, wantAsks: []uint64{1}},
		"refused":          {refusal: errRefused, want: errRefused, wantAsks: []uint64{1}},
		"after a failover": {hangs: 2, wantAsks: []uint64{1, 1, 1, 2}},
		"never answered":   {hangs: 100, want: context.DeadlineExceeded, wantAsks: slices.Repeat([]uint64{1}, briefTries)},
	} {
		synctest.Test(t, func(t *testing.T) {
			var asks []uint64
			resolve := func(ctx context.Context, route tikv.Route, _ uint64) (time.Duration, error) {
				if asks = append(asks, route.Shard); len(asks) <= test.hangs {
					<-ctx.Done()
					return 0, ctx.Err()
				}
				return test.alive, test.refusal
			}
			q := &inquiry{timeout: minResolveTimeout}
			err := q.inquire(t.Context(), resolve, 100, []tikv.Route{left, right})
			if !errors.Is(err, test.want) || !slices.Equal(asks, test.wantAsks) || time.Until(q.next) != test.alive {
				t.Errorf("%s: asked shards %v, with error %v, and asks again in %v", name, asks, err, time.Until(q.next))
			}
			if grown := q.timeout > minResolveTimeout; grown != (test.hangs >= briefTries) {
				t.Errorf("%s: the next try gets %v", name, q.timeout)
			}
		})
	}
}
