package headroom

import "fmt"

// A sound network loses far less than lossy of its packets.
const lossy = 0.02

// Suspect says in a few words what is most likely to make the puller slow, or returns "". It decides nothing.
func (g *Governor) Suspect() string {
	loss, path := g.config.Sockets.trouble()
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
	case path != "":
		return "its connections to " + path + " carry too little"
	}
	return ""
}

// trouble returns the share of packets that were lately sent again, and a host to which changes wait for the network, or "".
func (s *Sockets) trouble() (loss float64, host string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, socket := range s.open {
		if socket.path.state != pathClear {
			host = socket.remote.IP.String()
		}
	}
	return s.resent / max(s.packets, 100), host
}
