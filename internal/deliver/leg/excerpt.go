package leg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/packing"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// An excerpt is the changes of one stretch of a puller's log, in the order of that log. Its messages have changes, the time that
// they cover, and a resolved timestamp to which every key has then come, unless its stretch ends sooner. The last has the highest Until.
// The puller that has the log proves the stretch anew for each read, so no listing needs to be current.

var errSlowPeer = errors.New("it sends them too slowly")

// holding is a stretch of some puller's log.
type holding struct {
	puller string
	changelog.Stretch
}

// ListLog says what this puller's log has of some keys.
func (s *Service) ListLog(_ context.Context, request *pullerv1.ListLogRequest) (*pullerv1.ListLogResponse, error) {
	response := new(pullerv1.ListLogResponse)
	for _, h := range s.ownHoldings(keys.SetFromProto(request.Ranges), request.FromTs, request.ToTs) {
		response.Stretches = append(response.Stretches, h.Proto())
	}
	return response, nil
}

func (s *Service) ownHoldings(set keys.Set, from, to uint64) (holdings []holding) {
	for _, stretch := range s.config.Log.Stretches(s.config.Feed.Given(set, from, to), set, from) {
		holdings = append(holdings, holding{s.config.Self, stretch})
	}
	return holdings
}

// askPeers gives take each puller's holdings as they come, until it returns false. It reports whether all who were awaited have answered.
func (s *Service) askPeers(ctx context.Context, pullers []string, set keys.Set, from, to uint64, take func([]holding) bool) (answered bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	// A busy puller is worth a wait that is short beside the read of the store that it may spare.
	ctx, cancel := context.WithTimeout(unwatched(ctx), min(max(tso.Sub(to, from)/10, heartbeatInterval), maxStride))
	defer cancel()
	type answer struct {
		holdings []holding
		err      error
	}
	request, answers := &pullerv1.ListLogRequest{Ranges: set.Proto(), FromTs: from, ToTs: to}, make(chan answer, len(pullers))
	for _, peer := range pullers {
		asking.Go(func() {
			response, err := pullerv1.NewPullerClient(s.config.Dial(peer)).ListLog(ctx, request)
			var holdings []holding
			for _, stretch := range response.GetStretches() {
				holdings = append(holdings, holding{peer, changelog.StretchFromProto(stretch)})
			}
			answers <- answer{holdings, err}
		})
	}
	answered = true
	for range pullers {
		a := <-answers
		if answered = answered && (a.err == nil || status.Code(a.err) == codes.Unimplemented); !take(a.holdings) {
			break
		}
	}
	return answered
}

// unwatched keeps a reader in this process from taking a silent peer for its own puller.
func unwatched(ctx context.Context) context.Context { return new(peers.Watch).Attach(ctx) }

func (s *Service) peers() []string {
	if s.config.Peers == nil {
		return nil
	}
	return s.config.Peers()
}

// ReadLog sends an excerpt. That waits at the gate as the backlog of its reader's own leg here would.
func (s *Service) ReadLog(request *pullerv1.ReadLogRequest, stream pullerv1.Puller_ReadLogServer) error {
	ctx, wanted := stream.Context(), changelog.StretchFromProto(request.Stretch)
	set := wanted.Keys()
	if len(set) == 0 {
		return status.Error(codes.InvalidArgument, "the stretch has no keys")
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	sub := &catalog.Subscription{Ranges: set, Parts: []catalog.Part{{Ranges: set}}, Priority: request.Priority, StartTime: tso.Time(wanted.Start())}
	l := newLeg(s, sub, &pullerv1.ReadRequest{FromPuller: true, Leg: &pullerv1.Leg{
		Reader: new(pullerv1.Reader), Span: set.Span().Proto(), ProgressTs: wanted.Start(), Established: request.Established, Zone: request.Zone,
	}}, nil)
	defer l.heartbeat.Stop()
	defer l.lockOut()
	l.guard, l.wire.zone = s.config.Sockets.Guard(ctx), s.crossing(ctx, l.request)
	defer l.guard.Close()
	l.out.send, l.out.copies = l.wire.sender(stream, sub, l.guard.BytesAreCheap, &sending), true
	pace := newPace(l, set)
	return l.readOwnLog(ctx, wanted, func(message *pullerv1.ReadResponse) error {
		for request.Copy && s.holdsCopiesBack() {
			if _, _, err := await(ctx, l, time.After(heartbeatInterval)); err != nil {
				return err
			}
		}
		if s.lent.Store(new(time.Now())); !request.Copy {
			s.lentToLeg.Store(s.lent.Load())
		}
		return pace.send(ctx, message, time.Duration(message.CoversNs), false)
	})
}

// holdsCopiesBack is true of a late puller, since a slice often moves to relieve that one. Legs go first too: once they
// have read the changes, there may be nobody left to copy them for. A puller that drains has no later chance.
func (s *Service) holdsCopiesBack() bool {
	if s.config.Draining != nil && s.config.Draining() {
		return false
	}
	var late bool
	if s.config.Health != nil {
		late, _ = s.config.Health()
	}
	at := s.lentToLeg.Load()
	return late || at != nil && time.Since(*at) < maxStride
}

// LastLent returns when a peer was last sent part of the log.
func (s *Service) LastLent() time.Time {
	if at := s.lent.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// readOwnLog gives take the messages of an excerpt. If the leg's sender keeps nothing of a message, nor may take.
func (l *leg) readOwnLog(ctx context.Context, wanted changelog.Stretch, take sender) error {
	config, last := &l.service.config, wanted.Until.Max()
	cursor, end, err := config.Log.Open(config.Feed.Given(wanted.Keys(), wanted.Start(), last), wanted)
	if err != nil {
		return err
	}
	defer cursor.Close()
	claim := budget.NewClaim(ctx)
	defer claim.Release()
	cursor.MayHold, cursor.AwaitDisk = claim.Cover, func(done <-chan struct{}) error { return l.awaitDisk(ctx, done) }
	for resolved := uint64(0); resolved < last; claim.Release() {
		from := cursor.Passed()
		batch, err := l.readBatch(ctx, cursor, claim)
		if resolved = min(batch.Resolved, last); cursor.Passed() >= end {
			resolved = last
		}
		for runs := append(batch.Earlier, batch.Changes); len(runs) > 0 && err == nil; runs = runs[1:] {
			message := &pullerv1.ReadResponse{Changes: change.Filter(runs[0], func(c *change.Change) bool {
				return wanted.Since.At(c.Key) < c.CommitTS && c.CommitTS <= wanted.Until.At(c.Key)
			})}
			if !l.out.copies {
				message.Changes = bytes.Clone(message.Changes)
			}
			if len(runs) == 1 {
				message.ResolvedTs, message.CoversNs = resolved, int64(batch.Covers)
			}
			err = take(message)
		}
		if batch.Recycle(); err == nil && resolved < last && cursor.Passed() == from { // The last block is on its way to the log.
			_, _, err = await(ctx, l, time.After(feed.PublishInterval))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// peerRead is how an excerpt is read from a peer.
type peerRead struct {
	request *pullerv1.ReadLogRequest
	// Each message waits at the read gate in turn. reserve is called before it is received, as by packing.Receive.
	turn    turn
	reserve func(bytes int) error
	take    sender
	// inPace gives the peer up once it has kept the reader waiting for scratch.Slack longer than its changes cover. Otherwise it must be silent for that long.
	inPace bool
}

func (s *Service) readPeersLog(ctx context.Context, h holding, read peerRead) error {
	ctx, cancel := context.WithCancelCause(unwatched(ctx))
	defer cancel(nil)
	alarm := time.AfterFunc(scratch.Slack, func() { cancel(errSlowPeer) })
	defer alarm.Stop()
	// waiting runs the alarm's clock, which stands while the reader waits for anything of its own.
	lost, began := time.Duration(0), time.Now()
	waiting := func(forPeer bool) {
		if alarm.Stop(); forPeer {
			began = time.Now()
			alarm.Reset(scratch.Slack - lost)
		} else if read.inPace {
			lost += time.Since(began)
		}
	}
	reserve := func(bytes int) error {
		waiting(false)
		defer waiting(true)
		return read.reserve(bytes)
	}
	if read.request.Stretch = h.Proto(); s.config.Zone != nil {
		read.request.Zone = s.config.Zone.Name()
	}
	stream, err := pullerv1.NewPullerClient(s.config.Dial(h.puller)).ReadLog(ctx, read.request, packing.Framed())
	for resolved, last := uint64(0), h.Until.Max(); err == nil && resolved < last; waiting(true) {
		var message *pullerv1.ReadResponse
		if message, err = packing.Receive(stream, reserve); err != nil {
			break
		}
		waiting(false)
		resolved, lost = message.ResolvedTs, max(lost-time.Duration(message.CoversNs), 0)
		s.borrowedBytes.Add(float64(len(message.Changes)))
		if len(message.Changes) > 0 {
			err = s.config.Backfill.Gate.Wait(ctx, read.turn.request(time.Now(), len(message.Changes)))
		}
		if err == nil {
			err = read.take(message)
		}
	}
	if err != nil && errors.Is(context.Cause(ctx), errSlowPeer) {
		err = errSlowPeer
	}
	if err != nil {
		return fmt.Errorf("read changes from puller %s: %w", h.puller, err)
	}
	return nil
}
