package lease

import (
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// keptIDs is how many outages of etcd a witness can answer for, while a silent puller's entry lasts.
const keptIDs = 16

// anyone stands for the peers that an earlier process may have excused, and for one that gave no address.
const anyone = ""

// excuses is when a puller told its peers that it had lost etcd. A peer that is so excused may go on without
// it, until that peer has regained etcd. It shows that by naming an id which the puller took after the excuse.
type excuses struct {
	lastAt map[string]time.Time
	// ids is those of the puller's entry, oldest first.
	ids []takenID
}

type takenID struct {
	id int64
	// at is no later than when it was taken.
	at time.Time
}

func newExcuses() excuses { return excuses{lastAt: map[string]time.Time{anyone: time.Now()}} }

func (e *excuses) take(id int64, at time.Time, term time.Duration) {
	e.ids = append(e.ids[max(len(e.ids)-keptIDs, 0):], takenID{id, at})
	maps.DeleteFunc(e.lastAt, func(_ string, last time.Time) bool { return last.Add(term).Before(e.ids[0].at) })
}

// needNewID reports whether it has excused a peer under its present id.
func (e *excuses) needNewID() bool {
	for _, last := range e.lastAt {
		if len(e.ids) > 0 && !last.Before(e.ids[len(e.ids)-1].at) {
			return true
		}
	}
	return false
}

func (e *excuses) proto() *pullerv1.Excuses {
	now, out := time.Now(), &pullerv1.Excuses{IdAgeNs: map[int64]int64{}, ExcuseAgeNs: map[string]int64{}}
	for _, taken := range e.ids {
		out.IdAgeNs[taken.id] = int64(now.Sub(taken.at))
	}
	for peer, last := range e.lastAt {
		out.ExcuseAgeNs[peer] = int64(now.Sub(last))
	}
	return out
}

// witnessed reports whether those that answered would have told the grantor at address of the takeover, had it granted
// leases in the last term. That is so if one has never excused it, or if more than it can spare have not done so lately.
func witnessed(address string, g grantor, answers map[string]*pullerv1.VacateResponse, term time.Duration) bool {
	missed := 0
	for witness, id := range g.Witnesses {
		excuses := answers[witness].GetExcuses()
		if excuses == nil {
			continue
		}
		if age, held := excuses.IdAgeNs[id]; held && !excusedWithin(excuses, address, time.Duration(age)) {
			return true
		}
		if !excusedWithin(excuses, address, term) {
			missed++
		}
	}
	return g.Spares > 0 && missed > g.Spares
}

func excusedWithin(excuses *pullerv1.Excuses, address string, period time.Duration) bool {
	for _, peer := range []string{address, anyone} {
		if age, found := excuses.ExcuseAgeNs[peer]; found && time.Duration(age) <= period {
			return true
		}
	}
	return false
}

// spares returns how many of so many witnesses a puller may do without: all but a majority, or one's only peer.
func spares(witnesses int) int { return max(witnesses/2, 1) }

// askPeers stands in for etcd. One witness that still has etcd will do. Otherwise each must say
// that it has lost etcd too, and the last word of those that have fallen silent stands if they are few.
func (s *Service) askPeers(ctx context.Context) {
	s.mu.Lock()
	confirmedAt, witnesses := s.mu.confirmedAt, s.mu.witnesses
	s.mu.Unlock()
	if confirmedAt.IsZero() || !s.lostEtcd(time.Since(confirmedAt)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.period())
	defer cancel()
	asked, request := time.Now(), &pullerv1.WitnessRequest{Revision: s.config.Catalog.Revision(), Caller: s.config.Self}
	answers := make([]*pullerv1.WitnessResponse, len(witnesses))
	var group sync.WaitGroup
	for i, witness := range witnesses {
		group.Go(func() { answers[i], _ = s.peer(witness).Witness(ctx, request) })
	}
	group.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mu.confirmedAt.Equal(confirmedAt) {
		return // etcd is back, and the witnesses may have new ids
	}
	isolated, silent := true, 0
	for i, answer := range answers {
		if answer == nil {
			silent++
		} else {
			for _, fence := range answer.Fences {
				s.mu.hear(fence)
			}
			ago := time.Duration(answer.ConfirmedAgoMs) * time.Millisecond
			s.mu.completeUpTo(asked.Add(-ago))
			s.mu.cutOff[witnesses[i]] = s.lostEtcd(ago)
		}
		isolated = isolated && s.mu.cutOff[witnesses[i]]
	}
	if isolated && silent <= s.mu.spares {
		s.mu.completeUpTo(asked)
		s.mu.isolatedAt = asked
	}
}

// Witness tells a peer of the takeovers that it may have missed.
func (s *Service) Witness(_ context.Context, request *pullerv1.WitnessRequest) (*pullerv1.WitnessResponse, error) {
	s.mu.Lock()
	if s.mu.confirmedAt.IsZero() { // An earlier process may have promised a successor to pass on its takeover.
		s.mu.Unlock()
		return nil, status.Error(codes.Unavailable, "this puller has yet to hear from etcd")
	}
	ago := min(time.Since(s.mu.confirmedAt), s.config.term).Truncate(time.Millisecond) + time.Millisecond
	if s.lostEtcd(ago) {
		s.mu.excuses.lastAt[request.Caller] = time.Now()
	}
	response := &pullerv1.WitnessResponse{ConfirmedAgoMs: uint64(ago.Milliseconds())}
	for _, h := range s.mu.heard {
		response.Fences = append(response.Fences, h.fence)
	}
	s.mu.Unlock()
	fences, whole := s.config.Catalog.FencesAfter(request.Revision)
	if !whole {
		return nil, status.Error(codes.Unavailable, "a delete may have erased a takeover that the caller has missed")
	}
	response.Fences = append(response.Fences, fences...)
	return response, nil
}
