package headroom

import (
	"fmt"
	"time"
)

// A sound network loses far less than lossy of its packets.
const lossy = 0.02

// Suspect says in a few words what is most likely to make the puller slow, or returns "". It decides nothing.
func (g *Governor) Suspect() string {
	s := g.config.Sockets
	s.mu.Lock()
	loss, host, waitedAt := s.resent/max(s.packets, 100), s.slowHost, s.slowAt
	s.mu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, r := range []*resource{&g.processors, &g.inbound, &g.outbound} {
		if r.overCapacity() {
			return fmt.Sprintf("its %s is full", r.kind)
		}
	}
	switch {
	case loss > lossy:
		return fmt.Sprintf("it has to send %.0f%% of its packets again", 100*loss)
	case g.processors.scarce():
		return "it has lately waited for its CPU"
	case time.Since(waitedAt) < pathMemory:
		return "its connections to " + host + " have lately carried too little"
	case time.Since(g.feeds.gaveWay) < pathMemory:
		return "its connections from the store have lately carried too little"
	}
	return ""
}
