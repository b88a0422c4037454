package lease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

const (
	// partingTime is how long news that a consumer has left may take to arrive.
	partingTime = 250 * time.Millisecond
	// arrivalTime is how long a consumer that has taken over may need to take its lease.
	arrivalTime = 2 * time.Second
	// lateRenewal is how long after its lease has lapsed a consumer that works may still renew it.
	lateRenewal = 1500 * time.Millisecond
)

// TurnWait returns the longest for which an earlier consumer may still handle reader's rows.
func (s *Service) TurnWait(reader *pullerv1.Reader) time.Duration {
	sub := s.config.Catalog.Cached(reader.Name)
	switch {
	case reader.Session == 0: // a peek
		return 0
	case sub == nil:
		return s.config.grace
	case sub.IsFirstSession(reader.Session) && sub.ID == reader.SubscriptionId:
		return 0
	}
	takeover := sub.TakeoverOf(reader.Part)
	if grantors, known := s.grantorsSince(takeover.Learned); known && len(unsettled(grantors, takeover.Revision)) == 0 {
		return 0
	}
	return max(time.Until(takeover.Learned.Add(s.config.grace)), 0)
}

func (s *Service) grantorsSince(t time.Time) (_ map[string]grantor, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.grantors, s.mu.listedAt.After(t)
}

// unsettled returns the addresses of the grantors that may have leases which the takeovers up to revision displaced.
func unsettled(grantors map[string]grantor, revision int64) (addresses []string) {
	for address, g := range grantors {
		if g.Settled < revision {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// AwaitTurn returns once every earlier consumer of reader's keys has stopped, or its lease has lapsed.
func (s *Service) AwaitTurn(ctx context.Context, reader *pullerv1.Reader) (*pullerv1.AwaitTurnResponse, error) {
	sub, err := s.config.Catalog.Get(ctx, reader.Name)
	if err == nil && (int(reader.Part) >= len(sub.Parts) || sub.Parts[reader.Part].Session < reader.Session) {
		sub, err = s.config.Catalog.Refresh(ctx, reader.Name)
	}
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, s.TurnWait(reader))
	defer cancel()
	response := new(pullerv1.AwaitTurnResponse)
	for ; waiting.Err() == nil; wait.Sleep(waiting, partingTime) {
		if answers, over := s.vacated(waiting, sub, reader.Part); over {
			response.Handed = latestDeparture(answers).handed
			break
		}
	}
	if ctx.Err() != nil {
		return response, status.FromContextError(ctx.Err()).Err()
	}
	// A delete takes away the fence that would refuse a consumer which was displaced while it waited.
	_, err = s.config.Catalog.Get(ctx, reader.Name)
	return response, err
}

// vacated asks the grantors, and reports whether the leases that a part's last takeover displaced are over.
func (s *Service) vacated(ctx context.Context, sub *catalog.Subscription, part uint32) (map[string]*pullerv1.VacateResponse, bool) {
	takeover := sub.TakeoverOf(part)
	grantors, known := s.grantorsSince(takeover.Learned)
	if !known { // A puller that joins them later knows of the takeover.
		listing, cancel := context.WithTimeout(ctx, s.period())
		defer cancel()
		var err error
		grantors, err = s.registry.list(listing)
		if err != nil {
			return nil, false
		}
		if _, listed := grantors[s.config.Self]; !listed && s.config.Catalog.Owner.FollowsAnother() {
			grantors[s.config.Self] = grantor{}
		}
	}
	lapsed := takeover.Learned.Add(s.config.term)
	request := &pullerv1.VacateRequest{Fence: sub.Fence(), Part: part}
	s.mu.Lock()
	h, asked, patience := s.handoverLocked(request), time.Now(), max(time.Until(lapsed), 0)
	first := h.began.IsZero()
	if first { // A puller that waited with its answer might stop before it gave one.
		h.grantors, h.began, patience = grantors, asked, 0
	}
	request.FreeInNs = h.freeInNs()
	s.mu.Unlock()

	answers := s.vacateAll(ctx, slices.Collect(maps.Keys(grantors)), request, patience)

	s.mu.Lock()
	h.learn(request, grantors, asked, answers, s.config.term)
	awaited := slices.DeleteFunc(unsettled(grantors, takeover.Revision), h.isFree)
	s.mu.Unlock()
	if first && len(awaited) > 0 {
		return s.vacated(ctx, sub, part)
	}
	var silent []string
	occupied := false
	// A sink uses a session in one process alone, so its own word ends the wait for silent pullers.
	sinksAreOver := asked.Sub(h.began) >= 2*s.config.term || slices.ContainsFunc(slices.Collect(maps.Values(answers)), (*pullerv1.VacateResponse).GetPredecessorDone)
	for _, address := range awaited {
		occupied = occupied || answers[address].GetOccupied()
		replaced := grantors[address].ID != h.grantors[address].ID // Its witnesses cannot speak for a former process.
		if g := grantors[address]; !replaced && g.SinksNeedEtcd && sub.HasHadOnlySinksSince(g.Settled) && sinksAreOver {
			continue
		}
		if answers[address] == nil && (time.Now().Before(lapsed) || replaced || !witnessed(address, grantors[address], answers, s.config.term)) {
			silent = append(silent, address)
		}
	}
	if ctx.Err() == nil { // or else they may have been waiting for the predecessor
		s.noteUnvouched(seat{sub.ID, part}, silent)
	}
	return answers, !occupied && len(silent) == 0
}

// noteUnvouched remembers the pullers for long enough to bridge a client's calls of AwaitTurn.
func (s *Service) noteUnvouched(at seat, pullers []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(pullers) == 0 {
		delete(s.mu.unvouched, at)
		return
	}
	slices.Sort(pullers)
	s.mu.unvouched[at] = &pullers
	time.AfterFunc(s.config.term, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.mu.unvouched[at] == &pullers {
			delete(s.mu.unvouched, at)
		}
	})
}

// Awaited returns the silent pullers for which the new consumers of sub wait here, by part.
func (s *Service) Awaited(sub *catalog.Subscription) map[uint32][]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	awaited := map[uint32][]string{}
	for at, pullers := range s.mu.unvouched {
		if at.subscriptionID == sub.ID {
			awaited[at.part] = *pullers
		}
	}
	return awaited
}

// Connected reports whether any puller has a consumer of that part. It waits for one that has only just taken
// over, and for one that its puller has sent away, lost or not answered for, to bring its lease elsewhere, or to acknowledge.
func (s *Service) Connected(ctx context.Context, sub *catalog.Subscription, part uint32) bool {
	return s.connected(ctx, sub, part, false)
}

// Alive is Connected, but false too of a consumer that is frozen or cut off, and so lets its lease lapse.
func (s *Service) Alive(ctx context.Context, sub *catalog.Subscription, part uint32) bool {
	return s.connected(ctx, sub, part, true)
}

func (s *Service) connected(ctx context.Context, sub *catalog.Subscription, part uint32, renewing bool) bool {
	session, arrives := sub.Parts[part].Session, sub.TakeoverOf(part).Learned.Add(arrivalTime)
	ackedTS := s.config.Catalog.Progress(sub)[part].TS
	for moves := time.Now().Add(s.config.term); ; {
		// A puller that has lost etcd leaves the members long before it stops granting.
		members := append(s.config.Peers(), s.config.Self)
		grantors, _ := s.grantorsSince(time.Time{})
		pullers := slices.AppendSeq(slices.Clone(members), maps.Keys(grantors))
		slices.Sort(pullers)
		answers := s.vacateAll(ctx, slices.Compact(pullers), &pullerv1.VacateRequest{Fence: sub.Fence(), Part: part, Current: true, Renewing: renewing}, partingTime)
		if slices.ContainsFunc(slices.Collect(maps.Values(answers)), (*pullerv1.VacateResponse).GetOccupied) {
			return true
		}
		silent := slices.ContainsFunc(members, func(member string) bool { return answers[member] == nil })
		if silent && s.config.Catalog.Progress(sub)[part].TS > ackedTS {
			return true
		}
		arriving := latestDeparture(answers).session < session && time.Now().Before(arrives)
		returning := slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(answer *pullerv1.VacateResponse) bool {
			return answer.GetMayReturn() && answer.GetLeftSession() == session
		})
		moving := (silent || returning || s.peersLeftLately(s.config.Peers())) && time.Now().Before(moves)
		if session == 0 || !arriving && !moving || !wait.Sleep(ctx, partingTime/5) {
			return false
		}
	}
}

// vacateAll asks pullers all at once, and lets each wait for patience. The answer of a silent one is nil.
func (s *Service) vacateAll(ctx context.Context, pullers []string, request *pullerv1.VacateRequest, patience time.Duration) map[string]*pullerv1.VacateResponse {
	request.WaitMs = uint32(patience.Milliseconds())
	ctx, cancel := context.WithTimeout(ctx, patience+s.period())
	defer cancel()
	answers := make([]*pullerv1.VacateResponse, len(pullers))
	var group sync.WaitGroup
	for i, address := range pullers {
		group.Go(func() {
			if address == s.config.Self {
				answers[i], _ = s.Vacate(ctx, request)
			} else {
				answers[i], _ = s.peer(address).Vacate(ctx, request)
			}
		})
	}
	group.Wait()
	byAddress := make(map[string]*pullerv1.VacateResponse, len(pullers))
	for i, address := range pullers {
		byAddress[address] = answers[i]
	}
	return byAddress
}
