package lease

import (
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

type seat struct {
	subscriptionID uint64
	part           uint32
}

// departure is the latest consumer of a part to have left this puller.
type departure struct {
	session, division uint64
	// done says that it released its lease in its turn, and so after every earlier consumer had stopped.
	done bool
	// handed is nil unless it was displaced, and said how far it came.
	handed *pullerv1.Handed
	// Until returnsBy, one that did not choose to leave may be taking its lease again.
	returnsBy time.Time
}

// outranks allows for a consumer that moved between pullers, and so left twice.
func (d departure) outranks(other departure) bool {
	return d.session > other.session || d.session == other.session && other.handed == nil
}

// clearsWayFor reports whether no consumer can lie between d and a part's present one.
func (d departure) clearsWayFor(fence *pullerv1.Fence, part uint32) bool {
	sessions := fence.GetSessions()
	return d.done && int(part) < len(sessions) && d.session+1 == sessions[part] && d.division == fence.GetDivided()
}

// noteDeparture remembers it for as long as a successor may be waiting.
func (s *Service) noteDeparture(reader *pullerv1.Reader, left *departure) {
	at := seat{reader.GetSubscriptionId(), reader.GetPart()}
	left.session, left.division = reader.GetSession(), reader.GetDivision()
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.mu.departures[at]; known != nil && !left.outranks(*known) {
		return
	}
	s.mu.departures[at] = left
	time.AfterFunc(s.config.grace, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.mu.departures[at] == left {
			delete(s.mu.departures, at)
		}
	})
}

func (s *Service) lastDeparture(request *pullerv1.VacateRequest) departure {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := s.mu.departures[seat{request.Fence.GetSubscriptionId(), request.Part}]; left != nil {
		return *left
	}
	return departure{}
}

// cutShort is the departure of a consumer whose call has ended without its word. It may have crashed, so it is not waited for beyond its lease.
func (s *Service) cutShort(leaseLeft time.Duration) departure {
	return departure{returnsBy: time.Now().Add(min(leaseLeft, s.config.returnTime))}
}

// peersLeftLately reports whether the consumers of a member that has gone may still be on their way to another.
func (s *Service) peersLeftLately(members []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notePeersLocked(members)
	return time.Since(s.mu.peerLeftAt) < s.config.returnTime
}

func (s *Service) notePeersLocked(members []string) {
	if slices.ContainsFunc(s.mu.peers, func(peer string) bool { return !slices.Contains(members, peer) }) {
		s.mu.peerLeftAt = time.Now()
	}
	s.mu.peers = slices.Clone(members)
}

// latestDeparture returns the latest that any puller has answered with.
func latestDeparture(answers map[string]*pullerv1.VacateResponse) (latest departure) {
	for _, answer := range answers {
		if left := (departure{session: answer.GetLeftSession(), handed: answer.GetHanded()}); left.outranks(latest) {
			latest = left
		}
	}
	return latest
}
