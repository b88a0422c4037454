package lease

import (
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// successor is the consumer that a fence gives a part.
type successor struct {
	seat
	epoch, session uint64
}

// handover is what has been learned for one successor. Forgetting it costs time, but is safe.
//
// A puller that has heard of a takeover grants no lease that it displaced. Nor does a later process
// at that address, which hears from etcd first. So what is learned of an address outlasts its restarts.
type handover struct {
	// freeAt is when the displaced leases of each address are over.
	freeAt map[string]time.Time
	// grantors is their entries when this puller first asked them, at began.
	grantors map[string]grantor
	began    time.Time
}

func (s *Service) handoverLocked(request *pullerv1.VacateRequest) *handover {
	who := successor{seat: seat{request.Fence.GetSubscriptionId(), request.Part}, epoch: request.Fence.GetEpoch()}
	if sessions := request.Fence.GetSessions(); int(request.Part) < len(sessions) {
		who.session = sessions[request.Part]
	}
	if s.mu.handovers[who] == nil {
		s.mu.handovers[who] = &handover{freeAt: map[string]time.Time{}}
		time.AfterFunc(s.config.grace, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.mu.handovers, who)
		})
	}
	return s.mu.handovers[who]
}

func (h *handover) freeIn(address string, left time.Duration) {
	if at, known := h.freeAt[address]; !known || left < time.Until(at) {
		h.freeAt[address] = time.Now().Add(left)
	}
}

func (h *handover) isFree(address string) bool {
	at, known := h.freeAt[address]
	return known && time.Until(at) <= 0
}

// freeInNs is freeAt for the other pullers, to which the successor turns if this one stops.
func (h *handover) freeInNs() map[string]int64 {
	left := make(map[string]int64, len(h.freeAt))
	for address, at := range h.freeAt {
		left[address] = int64(max(time.Until(at), 0))
	}
	return left
}

// learn takes in the grantors' answers to one round of questions.
func (h *handover) learn(request *pullerv1.VacateRequest, grantors map[string]grantor, asked time.Time, answers map[string]*pullerv1.VacateResponse, term time.Duration) {
	for address, g := range grantors {
		answer, first := answers[address], h.grantors[address]
		switch {
		case answer != nil && !answer.Occupied, g.Stopped && !g.Holders.obstruct(request.Fence, request.Part):
			h.freeIn(address, 0)
		case g.ID != first.ID && asked.Sub(h.began) >= term && witnessed(address, first, answers, term):
			h.freeIn(address, 0) // as it would be, had it stayed down
		case answer != nil || g.Stopped || g.ID != first.ID && witnessed(address, g, answers, term):
			h.freeIn(address, term)
		}
	}
}
