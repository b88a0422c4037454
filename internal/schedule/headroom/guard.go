package headroom

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/peer"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// standing is what a stream asks of the others on its path.
type standing int

const (
	// fresh is established and keeps up, or has sent nothing.
	fresh standing = iota
	// late is established and has lost ground.
	late
	newcomer
	standings
)

// Guard has newcomers give way while an established stream falls behind and its connection is busy. Neither
// is enough alone: an open transaction delays a stream too, and a sound connection can be busy most of the time.
// The zero value guards nothing.
type Guard struct {
	sockets  *Sockets
	socket   *socket
	standing standing
	// leastLag is of the stream's freshest watermark, by this machine's clock. It is nil before the first.
	leastLag *time.Duration
	// needed is the stream's part of its socket's. unmeasuredBytes counts the changes sent since its watermark was measuredTS.
	needed, unmeasuredBytes int64
	measuredTS              uint64
}

// Guard returns one for the connection of the gRPC call that ctx belongs to. The caller must close it.
func (s *Sockets) Guard(ctx context.Context) *Guard {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return new(Guard)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Guard{sockets: s, socket: s.accepted[caller.Addr.String()]}
}

// Sending takes each message of the stream, and the bytes that its changes take of the path, from one goroutine at a time.
func (g *Guard) Sending(message *pullerv1.ReadResponse, bytes int) {
	if !message.Established {
		g.set(newcomer)
	} else if message.ResolvedTs != 0 {
		g.set(g.judge(time.Since(tso.Time(message.ResolvedTs))))
	}
	if !message.Snapshot {
		g.measure(bytes, message.ResolvedTs)
	}
}

// measure finds the stream's bytes for each second of the store's time, which is what it needs however late it is.
func (g *Guard) measure(bytes int, watermark uint64) {
	g.unmeasuredBytes += int64(bytes)
	period := tso.Sub(watermark, g.measuredTS)
	if watermark == 0 || period < time.Second {
		return
	}
	if g.measuredTS != 0 {
		g.need(int64(float64(g.unmeasuredBytes) / period.Seconds()))
	}
	g.unmeasuredBytes, g.measuredTS = 0, watermark
}

func (g *Guard) need(bytesPerSecond int64) {
	if g.socket != nil {
		g.socket.needed.Add(bytesPerSecond - g.needed)
		g.needed = bytesPerSecond
	}
}

func (g *Guard) judge(lag time.Duration) standing {
	if g.leastLag == nil || lag < *g.leastLag {
		g.leastLag = new(lag)
	}
	if lag > *g.leastLag+shortAfter {
		return late
	}
	return fresh
}

// Close ends the stream's claim.
func (g *Guard) Close() {
	g.set(fresh)
	g.need(0)
}

func (g *Guard) set(now standing) {
	if g.socket == nil || now == g.standing {
		return
	}
	g.sockets.mu.Lock()
	defer g.sockets.mu.Unlock()
	g.socket.streams[g.standing]--
	g.socket.streams[now]++
	g.standing = now
}

// BytesAreCheap reports whether it is better to send more than to work on sending less.
func (g *Guard) BytesAreCheap() bool {
	return g.socket != nil && (g.socket.remote.IP.IsLoopback() || g.sockets.shortOfTime.Load())
}

// Relay makes a gateway's send.
func (g *Guard) Relay(send func() error) error {
	if g.socket != nil {
		g.socket.relaying.Add(1)
		defer g.socket.relaying.Add(-1)
	}
	return send()
}

// ShortTo returns the consumer's host if the stream is waiting for the network, and otherwise "".
// With andLoses its connection must also carry less than its streams' changes need.
func (g *Guard) ShortTo(andLoses bool) string {
	if g.socket == nil {
		return ""
	}
	g.sockets.mu.Lock()
	defer g.sockets.mu.Unlock()
	if path := &g.socket.path; path.state == pathClear || andLoses && path.rate >= float64(g.socket.needed.Load()) {
		return ""
	}
	return g.socket.remote.IP.String()
}

// Short describes the path from the puller self, if the stream is waiting for the network. Otherwise it returns "".
func (g *Guard) Short(self string) string {
	if g.socket == nil {
		return ""
	}
	g.sockets.mu.Lock()
	defer g.sockets.mu.Unlock()
	if g.socket.path.state == pathClear {
		return ""
	}
	const bytesPerMegabit = 1e6 / 8
	carried, needed := g.socket.path.rate/bytesPerMegabit, float64(g.socket.needed.Load())/bytesPerMegabit
	text := fmt.Sprintf("the path of puller %s to %s, on which its connection gets %.1f Mbit/s", self, g.socket.remote.IP, carried)
	if needed > carried {
		text += fmt.Sprintf(" and needs %.1f", needed)
	}
	return text
}
