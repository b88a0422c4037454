package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func isRows(event client.Event) bool { return event.Kind == client.Rows }

func waitsFor(what string) func(client.Event) bool {
	return func(event client.Event) bool { return strings.Contains(event.WaitingFor, what) }
}

// cutShort returns a stream whose consumer was in the midst of an event when spoil cost it its lease.
func (f *fixture) cutShort(spoil func()) *client.Stream {
	const rows = 100
	f.locked(func() { f.rowsPerMessage = rows })
	stream := f.subscribe(client.Options{})
	event := f.until(stream, isRows)
	f.last -= rows
	for range event.Changes() {
		f.last++
		if f.last == 10 {
			f.locked(spoil)
			for count(event) == rows {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}
	return stream
}

func count(event client.Event) (rows int) {
	for range event.Changes() {
		rows++
	}
	return rows
}

func TestSuccessorGetsNoRowBeforeItsTurn(t *testing.T) {
	f := newFixture(t, 1)
	f.turn = make(chan struct{})
	stream := f.subscribe(client.Options{})
	f.until(stream, waitsFor("previous consumer"))
	if f.last != 1 || f.watermark != 0 {
		t.Fatalf("it got the change at %d and watermark %d", f.last, f.watermark)
	}
	close(f.turn)
	f.until(stream, reaches(5))
}

func TestDisplacedStreamStopsInTheMidstOfAnEvent(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.cutShort(func() { f.displaced = true })
	f.locked(func() {
		// The fake counts a lease twice while it moves to another puller.
		if f.last != 10 || f.leases == 0 {
			t.Errorf("the consumer got as far as %d, and holds %d leases before it knows", f.last, f.leases)
		}
	})
	if _, err := stream.Next(t.Context()); status.Code(err) != codes.Aborted {
		t.Errorf("Next: %v", err)
	}
	f.eventually(func() bool { return f.leases == 0 })
}

func TestLapsedLeaseDelaysRowsAndLosesNone(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.rowsPerMessage = 2000 })
	stream := f.subscribe(client.Options{})
	f.until(stream, func(event client.Event) bool { return event.Kind == client.Opened })
	event, err := stream.Next(t.Context())
	for ; err == nil && !isRows(event); event, err = stream.Next(t.Context()) {
	}
	f.locked(func() { f.withheld = true })
	for range event.Changes() {
		f.last++
		time.Sleep(5 * time.Millisecond)
	}
	if f.last > 2000 {
		t.Fatal("the whole event was handed out")
	}
	f.until(stream, waitsFor("no other consumer"))
	f.locked(func() { f.withheld = false })
	f.until(stream, reaches(2000))
}

// The fake's leases last a minute.
func TestRowsGoOnUnderALeaseWhileNoPullerRenewsIt(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.subscribe(client.Options{})
	f.until(stream, isRows)
	var calls int
	f.locked(func() { f.holdDelay, calls = time.Hour, f.holdCalls })
	f.eventually(func() bool { return f.holdCalls > calls })
	if event, err := stream.Next(t.Context()); err != nil || waitsFor("no other consumer")(event) {
		t.Fatalf("it waits for %q, with error %v", event.WaitingFor, err)
	}
}

func TestStreamsShareOneLeaseCall(t *testing.T) {
	f := newFixture(t, 1)
	var streams []*client.Stream
	for range 20 {
		streams = append(streams, f.subscribe(client.Options{}))
	}
	f.subscribe(client.Options{Peek: true})
	f.eventually(func() bool { return f.leases == len(streams) })
	f.locked(func() {
		if f.holdCalls >= len(streams)/2 {
			t.Errorf("%d streams made %d calls", len(streams), f.holdCalls)
		}
	})
	streams[0].Close()
	f.eventually(func() bool { return f.leases == len(streams)-1 })
}

func TestPullerOfAnEarlierProtocolIsRefusedUnlessAnotherWillDo(t *testing.T) {
	earlier, current := startClusterOf(version.Protocol-1, testtool.Listen(t)), startCluster(testtool.Listen(t))
	defer earlier.stop()
	defer current.stop()
	for want, addrs := range map[codes.Code][]string{codes.FailedPrecondition: earlier.addrs, codes.OK: {earlier.addrs[0], current.addrs[0]}} {
		api, err := client.New(client.Config{Addrs: addrs})
		if err != nil {
			t.Fatal(err)
		}
		stream, err := api.Subscribe(t.Context(), "orders", client.Options{})
		if status.Code(err) != want {
			t.Errorf("through %v, Subscribe gave %v", addrs, err)
		}
		if err == nil {
			stream.Close()
		}
		_ = api.Close()
	}
}

func TestANarrowedTokenEndsOnlyTheStreamsThatItNoLongerCovers(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.subscribe(client.Options{})
	f.until(stream, isRows)
	f.locked(func() { f.holdErr = position.NotCovered("retired") })
	f.eventually(func() bool { return f.holdErr == nil && f.holdCalls > 1 })
	f.until(stream, isRows)

	f.locked(func() { f.holdErr = position.NotCovered("orders") })
	if err := drain(t.Context(), stream); status.Code(err) != codes.PermissionDenied {
		t.Errorf("Next: %v", err)
	}
}

func TestSuccessorAsksForItsTurnWhereItHoldsItsLease(t *testing.T) {
	f := newFixture(t, 2)
	f.turn = make(chan struct{})
	f.servers[1].Stop()
	stream := f.subscribe(client.Options{})
	f.eventually(func() bool { return f.leases == 1 })
	// A call that runs out of time sends the next ones to the puller that is down.
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := f.client.Ack(expired, new(fairfeedv1.AckRequest)); status.Code(err) != codes.DeadlineExceeded {
		t.Fatalf("Ack: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.locked(func() { f.turnCalls = 0 })
	f.eventually(func() bool { return f.turnCalls > 1 || ctx.Err() != nil }) // One question may have been on its way.
	close(f.turn)
	for event := (client.Event{}); !isRows(event); {
		var err error
		if event, err = stream.Next(ctx); err != nil {
			t.Fatalf("its turn did not come: %v", err)
		}
	}
}

// A program that crashes every three seconds gets no turn if each life leaves a lease of five.
func TestANewClientAsksForAShortLeaseAndThenForLongerOnes(t *testing.T) {
	f := newFixture(t, 1)
	f.subscribe(client.Options{})
	f.eventually(func() bool { return len(f.wantedMs) > 0 })
	var first uint32
	f.locked(func() { first = f.wantedMs[0] })
	if first == 0 || first > 2500 { // The rest of a life goes on the row in hand.
		t.Fatalf("it asked for %d ms", first)
	}
	f.eventually(func() bool { return f.wantedMs[len(f.wantedMs)-1] > first })
}

func TestALeaseOutlastsASlowRoundTrip(t *testing.T) {
	f := newFixture(t, 1)
	f.locked(func() { f.holdDelay = 600 * time.Millisecond })
	f.until(f.subscribe(client.Options{}), isRows)
	f.locked(func() {
		if len(f.wantedMs) > 1 && f.wantedMs[1] != 5000 {
			t.Errorf("it asked for %v ms", f.wantedMs)
		}
	})
}

func TestADisplacedStreamSaysWhatEndedIt(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.cutShort(func() { f.displaced, f.ending = true, pullerv1.Ending_ENDING_DIVIDED })
	if _, err := stream.Next(t.Context()); status.Code(err) != codes.Aborted || !strings.Contains(err.Error(), "other parts") {
		t.Errorf("it ended with: %v", err)
	}
}

func TestAStreamThatItsPullerDoesNotKnowGetsNoRowsAndAsksAnother(t *testing.T) {
	f := newFixture(t, 2)
	f.locked(func() { f.unknown = true })
	stream := f.subscribe(client.Options{})
	f.eventually(func() bool { return f.holdCalls > 1 })
	f.until(stream, func(event client.Event) bool { return isRows(event) || waitsFor("no other consumer")(event) })
	if f.last != 1 {
		t.Fatalf("it got the change at %d", f.last)
	}
	f.locked(func() { f.unknown = false })
	f.until(stream, reaches(5))
}
