package lease

import (
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

type seat struct {
	subscriptionID uint64
	part           uint32
}

// departure is the latest consumer of a part to have left this puller.
type departure struct {
	session uint64
	// handed is nil unless it was displaced, and said how far it came.
	handed *pullerv1.Handed
}

// outranks allows for a consumer that moved between pullers, and so left twice.
func (d departure) outranks(other departure) bool {
	return d.session > other.session || d.session == other.session && other.handed == nil
}

// noteDeparture remembers it for as long as a successor may be waiting.
func (s *Service) noteDeparture(reader *pullerv1.Reader, handed *pullerv1.Handed) {
	at, left := seat{reader.GetSubscriptionId(), reader.GetPart()}, &departure{reader.GetSession(), handed}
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

// latestDeparture returns the latest that any puller has answered with.
func latestDeparture(answers map[string]*pullerv1.VacateResponse) (latest departure) {
	for _, answer := range answers {
		if left := (departure{answer.GetLeftSession(), answer.GetHanded()}); left.outranks(latest) {
			latest = left
		}
	}
	return latest
}
