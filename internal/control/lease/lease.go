// Package lease keeps a consumer and its successor from handling rows at the same time.
//
// A consumer handles rows only under a lease, which any puller grants from memory. A lease ends at most Term after
// the last moment at which its puller knew of every takeover, and at most Grace after that puller last heard from etcd.
// Every puller that may grant leases is listed in etcd, and a successor asks them all. Its turn comes:
//
//  1. at once, if each says that the predecessors have let go;
//  2. after Term, if each has answered once, has stopped, or cannot go on without the witnesses that have answered;
//  3. after Grace otherwise.
//
// journal/takeover-lease.md has the reasons.
package lease

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const (
	// Term is the longest that a lease lasts.
	Term = 5 * time.Second
	// Grace is how long leases go on without etcd. Nobody can tell a dead puller from
	// one that is cut off, so it is also the longest that a successor waits for one.
	Grace = time.Minute
)

// Config connects a Service to its puller.
type Config struct {
	Catalog *catalog.Catalog
	Etcd    *clientv3.Client
	// Self is the address at which the other pullers reach this one.
	Self string
	// Peers lists the other members of the cluster.
	Peers func() []string
	Dial  func(address string) grpc.ClientConnInterface

	term, grace time.Duration
	// returnTime is how long a consumer that has lost its puller may need to take its lease again.
	returnTime time.Duration
}

// Service implements pullerv1.LeasesServer.
type Service struct {
	pullerv1.UnimplementedLeasesServer
	config Config
	// The rounds of askEtcd own these.
	registry registry
	settling settling
	// listedUntil is the earliest that the puller's entry among the grantors can lapse.
	listedUntil atomic.Pointer[time.Time]
	// lastRound is how long etcd took over the last round that it answered.
	lastRound atomic.Int64

	mu struct {
		sync.Mutex
		leases     map[string]map[*lease]struct{} // by subscription
		departures map[seat]*departure
		handovers  map[successor]*handover
		// unvouched is the silent pullers that a part's successor has lately had to wait for.
		unvouched map[seat]*[]string
		// peers is the other members when it last looked, and peerLeftAt when it last missed one.
		peers      []string
		peerLeftAt time.Time
		knowledge
		// Until formerLeasesLapse, former may be using those of an earlier process at this address.
		formerLeasesLapse time.Time
		former            holders
		// A puller that is draining serves only plain streams, and one that has stopped not even those.
		draining, stopped bool
	}
}

// lease is one consumer's right to handle rows.
type lease struct {
	reader *pullerv1.Reader
	// takenAt is after its subscription was stored.
	takenAt time.Time
	// left is closed when its consumer disconnects, and released when that can be handling no row.
	left, released chan struct{}
	// lapses is guarded by Service.mu. It is zero for a plain stream that is not displaced.
	lapses time.Time
	// waiting is guarded likewise. It says that a plain stream's turn has not come, so that it has had no rows.
	waiting bool
}

// New returns a service that grants nothing until Run has heard from etcd.
func New(config Config) *Service {
	config.term, config.grace = cmp.Or(config.term, Term), cmp.Or(config.grace, Grace)
	config.returnTime = arrivalTime
	s := &Service{config: config, registry: newRegistry(config.Etcd, config.Self, config.grace)}
	if config.Catalog.Owner.FollowsAnother() {
		s.registry.former = nil
	}
	s.mu.formerLeasesLapse = time.Now().Add(config.term)
	s.mu.leases = map[string]map[*lease]struct{}{}
	s.mu.departures = map[seat]*departure{}
	s.mu.handovers = map[successor]*handover{}
	s.mu.unvouched = map[seat]*[]string{}
	s.mu.knowledge = newKnowledge()
	return s
}

// Hold serves one Go client. Only the client's word ends a lease early. A broken call may
// be the work of a proxy, and leave the client handing out rows for as long as it was told to.
func (s *Service) Hold(stream pullerv1.Leases_HoldServer) error {
	held := map[uint64]*lease{}
	usedUntil, sentAway, err := s.hold(stream, held)
	givenUp := errors.Is(err, io.EOF)
	for _, l := range held {
		after, left := partingTime, departure{} // for the row in hand
		if !givenUp {
			after = min(s.timeLeft(l), max(time.Until(usedUntil), 0)+partingTime)
			left = s.cutShort(after)
		}
		if sentAway {
			left = s.cutShort(s.config.returnTime)
		}
		s.leave(l, after, left)
	}
	if givenUp {
		return nil
	}
	return err
}

func (s *Service) timeLeft(l *lease) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(l.lapses)
}

// hold returns until when the client may hand out rows. Its leases can last longer than it asked for,
// so that one that is displaced, and still there, has the whole term to finish what it was handed.
func (s *Service) hold(stream pullerv1.Leases_HoldServer, held map[uint64]*lease) (usedUntil time.Time, sentAway bool, _ error) {
	waiting := map[uint64]bool{}
	for {
		request, err := stream.Recv()
		if err != nil {
			return usedUntil, sentAway, err
		}
		due := map[uint64]*lease{}
		for id, reader := range request.Take {
			if held[id] == nil {
				held[id] = s.take(reader, time.Now())
			}
			due[id] = held[id]
			delete(waiting, id)
		}
		for _, id := range request.Waiting {
			if due[id] != nil {
				waiting[id] = true
			}
		}
		for _, id := range request.Release {
			if l := held[id]; l != nil {
				s.leave(l, 0, departure{done: !waiting[id], handed: request.Handed[id]})
				delete(held, id)
				delete(waiting, id)
			}
		}
		if request.Renew {
			due = held
		}
		response := s.renew(due, waiting)
		sentAway = response.ValidMs == 0
		if request.WantedMs > 0 {
			response.ValidMs = min(response.ValidMs, request.WantedMs)
		}
		if end := time.Now().Add(time.Duration(response.ValidMs) * time.Millisecond); end.After(usedUntil) {
			usedUntil = end
		}
		if err := stream.Send(response); err != nil {
			return usedUntil, sentAway, err
		}
	}
}

func (s *Service) take(reader *pullerv1.Reader, lapses time.Time) *lease {
	l := &lease{reader: reader, takenAt: time.Now(), lapses: lapses, left: make(chan struct{}), released: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.leases[reader.GetName()] == nil {
		s.mu.leases[reader.GetName()] = map[*lease]struct{}{}
	}
	s.mu.leases[reader.GetName()][l] = struct{}{}
	return l
}

// leave releases l after a while.
func (s *Service) leave(l *lease, after time.Duration, left departure) {
	s.noteDeparture(l.reader, &left)
	close(l.left)
	time.AfterFunc(after, func() { s.release(l) })
}

func (s *Service) release(l *lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := l.reader.GetName()
	delete(s.mu.leases[name], l)
	if len(s.mu.leases[name]) == 0 {
		delete(s.mu.leases, name)
	}
	close(l.released)
}

func (s *Service) renew(due map[uint64]*lease, waiting map[uint64]bool) *pullerv1.HoldResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.draining || !s.inTouchLocked() {
		return &pullerv1.HoldResponse{}
	}
	lapses := s.lapsesLocked()
	// No sink runs for long without etcd, so its successor need not wait out the grace.
	refusesSinks := time.Since(s.mu.confirmedAt) > s.config.term
	response := &pullerv1.HoldResponse{ValidMs: uint32(max(time.Until(lapses), 0).Milliseconds()), Endings: map[uint64]pullerv1.Ending{}}
	for id, l := range due {
		sub := s.config.Catalog.Cached(l.reader.GetName())
		ending, ended := s.endingLocked(l.reader, sub)
		mayBeNew := ending == pullerv1.Ending_ENDING_DELETED && s.mu.confirmedAt.Before(l.takenAt)
		if ended && !mayBeNew {
			response.Displaced, response.Endings[id] = append(response.Displaced, id), ending
			continue
		}
		if mayBeNew || refusesSinks && sub.IsSink() {
			response.Unknown = append(response.Unknown, id)
		}
		if !waiting[id] { // A client of release f4bab5e9 takes an unknown one for granted.
			l.lapses = lapses
		}
	}
	return response
}

// lapsesLocked returns the end of a lease granted now.
func (s *Service) lapsesLocked() time.Time {
	return slices.MinFunc([]time.Time{s.mu.completeAt.Add(s.config.term), s.mu.confirmedAt.Add(s.config.grace)}, time.Time.Compare)
}

// inTouchLocked reports whether a lease granted now would last long enough for its client to renew it elsewhere.
func (s *Service) inTouchLocked() bool { return time.Until(s.lapsesLocked()) >= s.config.term/2 }

// endingLocked reports why reader may have no lease. A subscription that the cache lacks
// counts as deleted: its fence has gone with it, so any of its consumers may have been displaced.
func (s *Service) endingLocked(reader *pullerv1.Reader, sub *catalog.Subscription) (_ pullerv1.Ending, ended bool) {
	var cached *pullerv1.Fence
	if sub != nil {
		cached = sub.Fence()
	}
	for _, fence := range []*pullerv1.Fence{cached, s.mu.heard[reader.GetName()].fence} {
		switch {
		case !displaces(fence, reader):
		case sub.HasSuccessor(reader):
			return pullerv1.Ending_ENDING_TAKEN_OVER, true
		default:
			return position.EndingOf(reader, fence), true
		}
	}
	if cached == nil {
		return pullerv1.Ending_ENDING_DELETED, true
	}
	return 0, false
}

// displaces reports whether fence has a later consumer for reader's part, or is that of a later subscription
// with its name. A change in the number of parts raises every session above all earlier ones.
func displaces(fence *pullerv1.Fence, reader *pullerv1.Reader) bool {
	sessions := fence.GetSessions()
	if len(sessions) == 0 || fence.SubscriptionId != reader.GetSubscriptionId() {
		return fence.GetEpoch() > reader.GetEpoch()
	}
	if int(reader.GetPart()) >= len(sessions) {
		return slices.Max(sessions) > reader.GetSession()
	}
	return sessions[reader.GetPart()] > reader.GetSession()
}

// Vacate waits until no lease that this puller granted is in the way of a part's new consumer.
func (s *Service) Vacate(ctx context.Context, request *pullerv1.VacateRequest) (*pullerv1.VacateResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.WaitMs)*time.Millisecond)
	defer cancel()
	leases, excuses := s.inTheWay(request)
	occupied := !awaitEnd(ctx, leases)
	left := s.lastDeparture(request)
	return &pullerv1.VacateResponse{
		Occupied: occupied, Excuses: excuses, LeftSession: left.session, Handed: left.handed, MayReturn: time.Now().Before(left.returnsBy),
		PredecessorDone: left.clearsWayFor(request.Fence, request.Part),
	}, nil
}

// Drain sends the Go clients to other pullers, and waits until they have gone. No
// successor would ask this puller for its leases once it has left the grantors.
func (s *Service) Drain(ctx context.Context) {
	var granted []lease
	s.mu.Lock()
	s.mu.draining = true
	for _, leases := range s.mu.leases {
		for l := range leases {
			if !l.lapses.IsZero() {
				granted = append(granted, *l)
			}
		}
	}
	s.mu.Unlock()
	awaitEnd(ctx, granted)
}

// awaitEnd waits until each lease is released or has lapsed. It reports false if ctx ends first.
func awaitEnd(ctx context.Context, leases []lease) bool {
	for _, l := range leases {
		if !l.lapses.IsZero() && time.Until(l.lapses) <= 0 {
			continue // whether or not ctx has ended
		}
		var lapsed <-chan time.Time
		if !l.lapses.IsZero() {
			lapsed = time.After(time.Until(l.lapses))
		}
		select {
		case <-l.released:
		case <-lapsed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// inTheWay returns copies of the leases to wait for. From then on no displaced one is granted or renewed.
func (s *Service) inTheWay(request *pullerv1.VacateRequest) (leases []lease, _ *pullerv1.Excuses) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.hear(request.Fence)
	for address, left := range request.FreeInNs {
		s.handoverLocked(request).freeIn(address, time.Duration(left))
	}
	if !request.Current && time.Now().Before(s.mu.formerLeasesLapse) && s.mu.former.obstruct(request.Fence, request.Part) {
		leases = append(leases, lease{lapses: s.mu.formerLeasesLapse})
	}
	for l := range s.mu.leases[request.Fence.GetName()] {
		sameSubscription := l.reader.GetSubscriptionId() == request.Fence.GetSubscriptionId()
		switch {
		case hasOtherKeys(l.reader, request.Fence, request.Part), l.waiting && !request.Current:
		case displaces(request.Fence, l.reader):
			if l.lapses.IsZero() {
				l.lapses = time.Now().Add(s.config.term)
			}
			if request.Current { // One that has disconnected only delays the turn.
				leases = append(leases, lease{lapses: l.lapses, released: l.left})
			} else {
				leases = append(leases, *l)
			}
		case request.Renewing && !l.lapses.IsZero() && time.Since(l.lapses) > lateRenewal:
		case request.Current && sameSubscription && l.reader.GetPart() == request.Part:
			leases = append(leases, lease{released: l.left})
		}
	}
	return leases, s.mu.excuses.proto()
}
