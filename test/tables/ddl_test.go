package tables

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

var seed = flag.Uint64("seed", 1, "of the random rows and DDLs")

func TestCopiesAreRightAtEveryWatermarkThroughRandomDDL(t *testing.T) {
	t.Parallel()
	const stepsBetweenConsumers = 150
	lab := startLab(t)
	source := newSource(t, lab.store, *seed)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	consumers, ctx := errgroup.WithContext(ctx)
	var end atomic.Uint64
	end.Store(math.MaxUint64)

	replicas := make(map[string]*replica)
	for _, c := range []struct {
		name     string
		start    fairfeedv1.SubscriptionSpec_Start
		options  client.Options
		late     bool
		restarts bool
	}{
		{name: "first"},
		{name: "through-a-gateway", options: client.Options{Gateway: true}, start: fairfeedv1.SubscriptionSpec_ROLLING},
		{name: "short-of-memory", options: client.Options{MemoryBytes: 1}, start: fairfeedv1.SubscriptionSpec_ROLLING},
		{name: "restarting", restarts: true},
		{name: "from-the-past", late: true},
	} {
		spec := &fairfeedv1.SubscriptionSpec{Name: c.name, Tables: []string{"shop.*"}, Start: c.start, Renames: dropRenamed}
		if c.late {
			spec.StartTs = source.states[stepsBetweenConsumers].ts
		}
		must(lab.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
		r, random := new(replica), rand.New(rand.NewPCG(*seed, 1))
		replicas[c.name] = r
		done := func() bool { return len(r.seen) > 0 && r.seen[len(r.seen)-1].ts >= end.Load() }
		consumers.Go(func() (err error) {
			for err == nil && !done() {
				err = consume(ctx, lab.api, c.name, c.options, r, func() bool { return done() || c.restarts && random.IntN(30) == 0 })
			}
			return err
		})
		for range stepsBetweenConsumers {
			source.step()
			time.Sleep(20 * time.Millisecond)
		}
	}
	end.Store(source.states[len(source.states)-1].ts)
	check(t, consumers.Wait())

	for name, r := range replicas {
		source.mustMatch(name, r)
	}
}

// mustMatch checks a copy at each of its watermarks.
func (s *source) mustMatch(name string, r *replica) {
	s.t.Logf("%s had %d watermarks", name, len(r.seen))
	for _, got := range r.seen {
		want := s.states[sort.Search(len(s.states), func(i int) bool { return s.states[i].ts > got.ts })-1]
		if got.text != want.text {
			s.t.Fatalf("at %d the copy of %s was\n%s\nand the tables were\n%s", got.ts, name, got.text, want.text)
		}
	}
}

// consume reads from the acknowledged position, and acknowledges all that it commits.
func consume(ctx context.Context, api *client.Client, name string, options client.Options, r *replica, stop func() bool) error {
	if len(r.seen) > 0 {
		options.LastWatermark = r.seen[len(r.seen)-1].ts
	}
	options.LastWatermark = max(options.LastWatermark, 1)
	stream, err := api.Subscribe(ctx, name, options)
	if err != nil {
		return err
	}
	defer stream.Close()
	for !stop() {
		event, err := stream.Next(ctx)
		if err == nil {
			err = r.handle(event)
		}
		if status.Code(err) == codes.FailedPrecondition { // A replica goes by names, so it must not get a swap twice.
			err = cmp.Or(stream.Flush(ctx), err)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if event.Kind == client.Checkpoint {
			stream.Ack(event.Position)
		}
	}
	return stream.Flush(ctx)
}
