package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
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

// A consumer that takes no events reads no leg, and so hears nothing of the layout there.
func TestAPausedStreamLearnsOfAPullerThatReplacesItsOwn(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.unlisted = 1 })
	stream := f.subscribe(client.Options{})
	f.until(stream, reaches(5))
	f.locked(func() { f.unlisted = 0 })
	for deadline := time.Now().Add(time.Minute); f.client.KnownPullers() < 2; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it knows only the puller that it began with")
		}
	}
	f.servers[0].Stop()
	f.until(stream, func(client.Event) bool { return f.last > 5_000 })
}

// A status calls a consumer stalled only while all its keys have legs, since it may otherwise be waiting for those.
func TestAHungConsumersStreamReplacesALegThatItLoses(t *testing.T) {
	f := newFixture(t, 2)
	f.until(f.subscribe(client.Options{}), reaches(5))
	f.eventually(func() bool { return f.sent > 500 }) // That is far more than the merge takes in.
	f.servers[0].Stop()
	f.eventually(func() bool { return f.reading == 0 })
	time.Sleep(3 * time.Second)
	var wrong error
	f.locked(func() {
		if f.reading == 0 {
			wrong = errors.New("its keys have no leg")
		}
	})
	testtool.KnownIssue(t, "statuses-miss-a-cause", wrong)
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
