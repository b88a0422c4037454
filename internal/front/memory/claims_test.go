package memory

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestACallThatSitsOnItsClaimIsEndedOnlyWhenAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, _, stream := newQueueingStream(t.Context(), 0)
		go guard.Run(t.Context())
		ended := make(chan error, 1)
		go func() {
			ended <- stream.serve(guard, func(stream grpc.ServerStream) error {
				claim := budget.NewClaim(stream.Context())
				defer claim.Release()
				<-claim.Ask(heapBytes)
				<-stream.Context().Done()
				return stream.Context().Err()
			})
		}()
		time.Sleep(time.Minute)
		if len(ended) > 0 {
			t.Fatalf("with nobody waiting, it got: %v", <-ended)
		}
		_ = stream.serve(guard, func(stream grpc.ServerStream) error {
			claim := budget.NewClaim(stream.Context())
			defer claim.Release()
			if !claim.Cover(smallBytes) || claim.Cover(messageBytes) {
				t.Error("only a small message should need no room")
			}
			select {
			case <-claim.Ask(messageBytes):
			case <-time.After(time.Minute):
				t.Fatal("the room was not taken back")
			}
			return nil
		})
		if err := <-ended; !errors.Is(err, errCrowded) || guard.room.used != 0 || guard.room.asked.Load() != 0 {
			t.Errorf("it got %v, and %d bytes are in use", err, guard.room.used)
		}
	})
}

func TestARelayReceivesALargeMessageOnlyOnceItHasRoom(t *testing.T) {
	_, dial := startPort(t, heapBytes)
	client := pullerv1.NewPullerClient(dial(RationLegs()))
	relay, _, stream := newQueueingStream(t.Context(), 0)
	err := stream.serve(relay, func(stream grpc.ServerStream) error {
		ctx, cancel := context.WithTimeout(stream.Context(), time.Minute)
		defer cancel()
		other := budget.NewClaim(ctx)
		<-other.Ask(heapBytes)
		go func() {
			defer other.Release()
			for !budget.WaitsOf(ctx).Any() && wait.Sleep(ctx, time.Millisecond) {
			}
		}()
		message, err := readLeg(ctx, client, messageBytes)
		relay.room.mu.Lock()
		defer relay.room.mu.Unlock()
		if used := relay.room.used; len(message.GetChanges()) != messageBytes || used < messageBytes || used >= heapBytes {
			t.Errorf("%d bytes came, with %d of the room in use", len(message.GetChanges()), used)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for used := int64(1); used != 0; time.Sleep(time.Millisecond) { // for ever, if the leg's end gives nothing back
		relay.room.mu.Lock()
		used = relay.room.used
		relay.room.mu.Unlock()
	}

	if message, err := readLeg(t.Context(), client, messageBytes); len(message.GetChanges()) != messageBytes {
		t.Errorf("a reader that relays for nobody first got %d bytes: %v", len(message.GetChanges()), err)
	}
}

func TestAReaderIsNotEndedForItsOwnClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, conn, stream := newQueueingStream(t.Context(), 0)
		go guard.Run(t.Context())
		err := stream.serve(guard, func(stream grpc.ServerStream) error {
			held, next := budget.NewClaim(stream.Context()), budget.NewClaim(stream.Context())
			defer next.Release()
			<-held.Ask(heapBytes)
			granted := next.Ask(heapBytes)
			err := stream.SendMsg(large)
			time.Sleep(time.Minute)
			held.Release()
			<-granted
			return err
		})
		if err != nil || conn.open.Err() != nil {
			t.Errorf("it got %v, and its connection %v", err, conn.open.Err())
		}
	})
}

func TestAnOrdinaryMessageDoesNotWaitBehindLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		guard, _, slow := newQueueingStream(ctx, 0)
		guard.transit.TryAcquire(guard.transitBytes)
		for range 2 {
			go func() {
				_ = slow.serve(guard, func(stream grpc.ServerStream) error {
					claim := budget.NewClaim(stream.Context())
					defer claim.Release()
					claim.Ask(heapBytes)
					return stream.SendMsg(large)
				})
			}()
		}
		synctest.Wait()
		ordinary := &fairfeedv1.Heartbeat{WaitingFor: strings.Repeat("x", ordinaryBytes/2)}
		soon, giveUp := context.WithTimeout(slow.ctx, time.Minute)
		defer giveUp()
		healthy := &queueingStream{ctx: soon}
		err := healthy.serve(guard, func(stream grpc.ServerStream) (err error) {
			claim := budget.NewClaim(stream.Context())
			for i := 0; i < 100 && err == nil; i++ {
				if !claim.Cover(ordinaryBytes/2) || claim.Cover(2*ordinaryBytes) {
					return errors.New("only an ordinary message should pass the line")
				}
				err = stream.SendMsg(ordinary)
				claim.Release()
				healthy.queued.Free()
				healthy.queued = nil
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestOrdinaryMessagesDoNotPassALargeOneForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		guard, _, _ := newQueueingStream(ctx, 0)
		guard.heap.footprint = func() footprint { return footprint{} }
		ordinary := &fairfeedv1.Heartbeat{WaitingFor: strings.Repeat("x", ordinaryBytes/2)}
		_, steady := connect(ctx, guard, 0)
		go func() {
			_ = steady.serve(guard, func(stream grpc.ServerStream) (err error) {
				for err == nil && wait.Sleep(ctx, maxPatience/2) { // It always has a message under way.
					earlier := steady.queued
					steady.queued = nil
					err = stream.SendMsg(ordinary)
					earlier.Free()
				}
				return err
			})
		}()
		time.Sleep(2 * maxPatience)
		other, _ := connect(ctx, guard, 0)
		if _, err := other.take(ctx, guard.transitBytes, heapBytes); err != nil {
			t.Error(err)
		}
	})
}
