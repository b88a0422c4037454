package memory

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestACallThatSitsOnItsClaimIsEndedOnlyWhenAnotherWaits(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		_, stream := connect(ctx, guard)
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
		if _, err := (reader{rowBytes: heapBytes}).read(ctx, guard, 1); err != nil {
			t.Fatalf("the room was not taken back: %v", err)
		}
		if err := <-ended; !errors.Is(err, errCrowded) || guard.others.used() != 0 {
			t.Errorf("it got %v, and %d bytes are in use", err, guard.others.used())
		}
	})
}

// A piece may wait for another of its stream, which needs the memory that the first holds.
func TestACallWaitsForItsOwnClaimsOnlyWhileItWaitsForItsConsumer(t *testing.T) {
	for _, sends := range []bool{true, false} {
		withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
			conn, stream := connect(ctx, guard)
			err := stream.serve(guard, func(stream grpc.ServerStream) (err error) {
				held, next := budget.NewClaim(stream.Context()), budget.NewClaim(stream.Context())
				defer next.Release()
				<-held.Ask(heapBytes)
				granted := next.Ask(heapBytes)
				if sends {
					err = stream.SendMsg(large)
				}
				time.Sleep(time.Minute)
				held.Release()
				<-granted
				return err
			})
			if (err == nil) != sends || conn.open.Err() != nil {
				t.Errorf("sends %t: it got %v, and its connection %v", sends, err, conn.open.Err())
			}
		})
	}
}

func TestReadersThatPauseOverLargeRowsAndComeBackGetPastThem(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		pausing := reader{name: "others", rowBytes: 5e6, pause: 3 * time.Second}
		pausing.crowd(ctx, guard, 20)
		pausing.name, pausing.pause = "slowest", 7*time.Second
		for err := errCrowded; err != nil; {
			if _, err = pausing.read(ctx, guard, 3); ctx.Err() != nil {
				t.Fatalf("it never got past its pause: %v", err)
			}
		}
	})
}

func TestEarnedPatienceIsNotTakenFromAQuickReader(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		guard.ended[seat{name: "slow"}] = ending{time.Now(), slowPatience}
		reader{name: "slow", rowBytes: heapBytes, pause: 10 * time.Second}.crowd(ctx, guard, 20)
		time.Sleep(5 * time.Second)
		if lag, err := (reader{rowBytes: 10e6, takes: time.Millisecond}).read(ctx, guard, 3); err != nil || lag > 10*time.Second {
			t.Errorf("it took %v: %v", lag, err)
		}
	})
}

func TestAReaderThatWasEndedOnceDoesNotWaitWithTheSlowOnes(t *testing.T) {
	for _, crowd := range []reader{{takes: 10 * time.Second}, {name: "known to be slow", takes: 10 * time.Second}, {name: "known to be slow", pause: 10 * time.Second}} {
		crowd.rowBytes, crowd.unclaimed = messageBytes, true
		for _, after := range []time.Duration{5 * time.Second, 25 * time.Second} {
			withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
				guard.ended[seat{name: "once"}] = ending{time.Now(), maxPatience}
				guard.ended[seat{name: "known to be slow"}] = ending{time.Now(), slowPatience}
				crowd.crowd(ctx, guard, 20)
				time.Sleep(after)
				if lag, err := (reader{name: "once", rowBytes: messageBytes, takes: time.Millisecond, unclaimed: true}).read(ctx, guard, 10); err != nil || lag > time.Second {
					t.Errorf("%v after the crowd %+v, it took %v: %v", after, crowd, lag, err)
				}
			})
		}
	}
}

func TestASlowReaderThatComesBackIsGivenTimeForALargeRow(t *testing.T) {
	readSlowly(t, &fairfeedv1.SubscribeRequest{Name: "slow"})
}

func TestASlowPeekThatComesBackIsGivenTimeForALargeRow(t *testing.T) {
	readSlowly(t, &fairfeedv1.SubscribeRequest{Name: "slow", Peek: true})
}

func readSlowly(t *testing.T, request *fairfeedv1.SubscribeRequest) {
	t.Parallel()
	guard, dial := start(t, heapBytes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader{rowBytes: heapBytes, takes: quickTurn}.crowd(ctx, guard, 2) // Memory is always short.
	for {
		stream, err := dial().Subscribe(ctx, request)
		if err == nil {
			_, err = stream.Recv()
			wait.Sleep(ctx, maxPatience*3/2)
		}
		if err = readAll(stream, err); err == nil {
			return
		} else if status.Code(err) != codes.Unavailable {
			t.Fatalf("it never got past its pause: %v", err)
		}
	}
}

// writingStream writes each frame to its connection.
type writingStream struct {
	*queueingStream
	conn *conn
}

func writeTo(ctx context.Context, conn *conn) writingStream {
	return writingStream{&queueingStream{ctx: peer.NewContext(ctx, &peer.Peer{LocalAddr: conn.LocalAddr()})}, conn}
}

func (s writingStream) SendMsg(any) error {
	_, err := s.conn.Write(make([]byte, writeStep))
	return err
}

// readLeg opens one leg of a Go consumer, on a link that takes r.takes for each of so many frames.
func (r reader) readLeg(ctx context.Context, guard *Guard, frames int) error {
	pipe, _ := net.Pipe()
	return r.readLegOver(ctx, guard, slowConn{pipe, r.takes}, frames)
}

func (r reader) readLegOver(ctx context.Context, guard *Guard, accepted net.Conn, frames int) error {
	conn := guard.enrol(accepted)
	defer conn.Close()
	return r.readFrames(guard, writeTo(ctx, conn), frames)
}

func (r reader) readFrames(guard *Guard, link grpc.ServerStream, frames int) error {
	return guard.rationStream(nil, link, &grpc.StreamServerInfo{FullMethod: pullerv1.Puller_Read_FullMethodName}, func(_ any, stream grpc.ServerStream) (err error) {
		stream.(rationedStream).call.recognize(&pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Name: r.name, Session: 1}}})
		for ; frames > 0 && err == nil; frames-- {
			claim := budget.NewClaim(stream.Context())
			select {
			case <-claim.Ask(r.rowBytes):
				err = stream.SendMsg(mem.SliceBuffer("frame"))
			case <-stream.Context().Done():
			}
			claim.Release()
			err = cmp.Or(err, stream.Context().Err())
		}
		return err
	})
}

// readOnSlowLink returns the error of the fifth try, while eight legs of other keep memory short.
func readOnSlowLink(t *testing.T, other reader) (err error) {
	withGuard(t, func(ctx context.Context, _ *testing.T, guard *Guard) {
		var others sync.WaitGroup
		defer others.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for range 8 {
			others.Go(func() {
				for ctx.Err() == nil {
					_ = other.readLeg(ctx, guard, math.MaxInt)
				}
			})
		}
		err = errCrowded
		for try := 0; try < 5 && err != nil; try++ {
			err = reader{name: "slow", rowBytes: other.rowBytes, takes: 3 * maxPatience}.readLeg(ctx, guard, 1)
		}
	})
	return err
}

func TestAGoConsumerOnASlowLinkComesBackAndIsGivenTime(t *testing.T) {
	for _, other := range []reader{
		{name: "slow", rowBytes: 5e6, takes: 3 * maxPatience}, {name: "slow", rowBytes: heapBytes, takes: 3 * maxPatience},
		{name: "steady", rowBytes: 5e6, takes: quickTurn}, {name: "steady", rowBytes: heapBytes, takes: quickTurn},
		{name: "quick", rowBytes: 5e6, takes: 50 * time.Millisecond}, {name: "quick", rowBytes: 5e6, takes: 150 * time.Millisecond},
	} {
		if err := readOnSlowLink(t, other); err != nil {
			t.Errorf("beside %+v, it got %v", other, err)
		}
	}
}

func TestAGoConsumerOnASlowLinkGetsARowThatFillsTheRoomBesideQuickOnes(t *testing.T) {
	if err := readOnSlowLink(t, reader{name: "quick", rowBytes: heapBytes, takes: 50 * time.Millisecond}); err != nil {
		t.Error(err)
	}
}

func TestLongTurnsLeaveQuickReadersMostOfTheTime(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		const length = 3 * time.Minute
		ctx, cancel := context.WithTimeout(ctx, length)
		defer cancel()
		var (
			reading sync.WaitGroup
			rows    int
		)
		reading.Go(func() {
			for ctx.Err() == nil {
				pipe, far := net.Pipe() // unlike a slowConn's, its write ends when it is closed
				reads := time.AfterFunc(10*time.Second, func() { _, _ = far.Read(make([]byte, writeStep)) })
				if (reader{name: "slow", rowBytes: heapBytes}).readLegOver(ctx, guard, pipe, 1) == nil {
					rows++
				}
				reads.Stop()
			}
		})
		var longWaits time.Duration
		for began := time.Now(); ctx.Err() == nil; began = time.Now() {
			_ = reader{name: "quick", rowBytes: heapBytes, takes: 50 * time.Millisecond}.readLeg(ctx, guard, 1)
			if took := time.Since(began); took > 3*maxPatience {
				longWaits += took
			}
		}
		if reading.Wait(); rows < 2 || longWaits > length/5 {
			t.Errorf("the slow reader got %d rows, and the quick one had %v of long waits", rows, longWaits)
		}
	})
}

// gappedStream sends each frame in three writes, with a review of the rooms after each.
type gappedStream struct{ writingStream }

func (s gappedStream) SendMsg(frame any) (err error) {
	for writes := 0; writes < 3 && err == nil; writes++ {
		err = s.writingStream.SendMsg(frame)
		time.Sleep(2 * reviewInterval)
	}
	return err
}

func TestALongTurnOutlastsTheGapsBetweenItsWrites(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		var quick sync.WaitGroup
		defer quick.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		guard.ended[seat{name: "slow", legs: true}] = ending{time.Now(), 2 * maxPatience}
		quick.Go(func() {
			for ctx.Err() == nil {
				_ = reader{name: "quick", rowBytes: heapBytes, takes: 50 * time.Millisecond}.readLeg(ctx, guard, 1)
			}
		})
		pipe, _ := net.Pipe()
		conn := guard.enrol(slowConn{pipe, 10 * time.Second})
		defer conn.Close()
		if err := (reader{name: "slow", rowBytes: heapBytes}).readFrames(guard, gappedStream{writeTo(ctx, conn)}, 1); err != nil {
			t.Errorf("its long turn ended with %v", err)
		}
	})
}

// blockedStream takes nothing until its caller goes away.
type blockedStream struct{ *queueingStream }

func (s blockedStream) SendMsg(any) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

// That connection may carry the legs of all of a gateway's consumers.
func TestAStalledLegIsEndedAndItsConnectionIsClosedOnlyIfItKeepsItsMemory(t *testing.T) {
	for _, letsGo := range []bool{true, false} {
		withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
			conn, stream := connect(ctx, guard)
			serve := func(stream grpc.ServerStream, use func(grpc.ServerStream)) error {
				return guard.rationStream(nil, stream, &grpc.StreamServerInfo{FullMethod: pullerv1.Puller_Read_FullMethodName}, func(_ any, stream grpc.ServerStream) error {
					claim := budget.NewClaim(stream.Context())
					defer claim.Release()
					<-claim.Ask(heapBytes)
					use(stream)
					return nil
				})
			}
			go func() {
				_ = serve(blockedStream{stream}, func(stream grpc.ServerStream) {
					go func() { _ = stream.SendMsg(mem.SliceBuffer("frame")) }()
					if <-stream.Context().Done(); !letsGo {
						<-conn.open.Done()
					}
				})
			}()
			synctest.Wait()
			if lag, err := (reader{rowBytes: heapBytes}).read(ctx, guard, 1); lag > 0 || err != nil {
				t.Errorf("a call that is no leg waited %v for it: %v", lag, err)
			}
			_, other := connect(ctx, guard)
			if err := serve(other, func(grpc.ServerStream) {}); err != nil || (conn.open.Err() == nil) != letsGo {
				t.Errorf("lets go %t: the other leg got %v, and the connection %v", letsGo, err, conn.open.Err())
			}
		})
	}
}
