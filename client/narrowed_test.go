package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
)

func TestANarrowedStreamLearnsOfAPullerThatReplacesItsOwn(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.narrowed, f.unlisted = true, 1 })
	stream := f.subscribe(client.Options{})
	f.until(stream, reaches(5))
	f.locked(func() { f.unlisted = 0 })
	deadline := time.Now().Add(time.Minute)
	f.until(stream, func(client.Event) bool {
		if time.Now().After(deadline) {
			t.Fatal("it knows only the puller that it began with")
		}
		return f.client.KnownPullers() == 2
	})
	f.servers[0].Stop()
	f.until(stream, func(event client.Event) bool { return event.Kind == client.Opened })
	f.until(stream, reaches(f.watermark+5))
}

func TestAStreamThatNoPullerMergesSaysWhy(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.narrowed, f.subscribeErr = true, status.Error(codes.Unavailable, "no memory") })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, options := range []client.Options{{}, {Gateway: true}} {
		stream := f.subscribe(options)
		if first, err := stream.Next(ctx); err != nil || first.Kind != client.Opened {
			t.Fatalf("it begins with %+v, %v", first, err)
		}
		for said := ""; !strings.Contains(said, "no memory"); {
			event, err := stream.Next(ctx)
			if err != nil {
				t.Fatal(err)
			}
			said = event.WaitingFor
		}
	}
}
