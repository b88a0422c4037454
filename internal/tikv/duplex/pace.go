package duplex

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// packetsPerSecond is how many small packets, and changes of a window, the streams of one pacer may take. Each
	// costs both kernels, and any tunnel between them, about the same whatever it carries.
	packetsPerSecond = 15_000
	maxRest          = 125 * time.Millisecond
	// A rest costs about as many packets as restMessages would. A stream that gathers denseBytes in one has large packets anyway.
	restMessages, denseBytes = 4, 48 << 10
	smallReadBytes           = denseBytes / 8
)

// Pacer bounds the packets of many streams together. Each closes its server's window, and rests before
// it opens the window again. What the server has queued meanwhile then comes in one piece. The zero value is ready, and a nil one never rests.
type Pacer struct {
	// Each request excuses one read, for its answer.
	packets, requests, rest atomic.Int64

	mu       sync.Mutex
	adjusted time.Time
}

// Rest returns how long a message may now be held at its server. It is 0 while packets are few.
func (p *Pacer) Rest() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(p.rest.Load())
}

func (p *Pacer) excuse(requests int) {
	if p != nil {
		p.requests.Add(int64(requests))
	}
}

func (p *Pacer) count() {
	const packetsPerLook = 64
	if p != nil && p.packets.Add(1)%packetsPerLook == 0 {
		p.adjust(time.Now())
	}
}

// adjust scales the rest by how far the packets are from their budget, but by no more than two.
func (p *Pacer) adjust(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	period := now.Sub(p.adjusted)
	if period < 2*maxRest {
		return
	}
	p.adjusted = now
	excess := float64(p.packets.Swap(0)-p.requests.Swap(0)) / period.Seconds() / packetsPerSecond
	rest := time.Duration(float64(p.Rest()+time.Millisecond)*min(max(excess, 0.5), 2)) - time.Millisecond
	p.rest.Store(int64(min(max(rest, 0), maxRest)))
}

// cycle is what a stream has received since its last rest began, or since it last had no use for one.
type cycle struct {
	began           time.Time
	messages, bytes int
	// The server last had no more to send at drainedAt, after drainedBytes.
	drainedAt    time.Time
	drainedBytes int
}

// trickles reports whether the latest bytes came at under twice the cycle's mean rate, and so were no backlog. A server
// that writes one message at a time seems drained after each. By this test it keeps at least half of its best rate.
func (c *cycle) trickles(now time.Time) bool {
	return float64(c.bytes-c.drainedBytes)*now.Sub(c.began).Seconds() < 2*float64(c.bytes)*now.Sub(c.drainedAt).Seconds()
}

// closeIfTrickling is called when all that has come is whole messages, and has been read. HTTP/2
// lets a window shrink only by a change of its initial size, which the server acknowledges.
func (s *Stream) closeIfTrickling() error {
	c, rest := &s.in.cycle, s.call.Pacer.Rest()
	if rest == 0 {
		s.call.Socket.hurry(forPacer, false)
	}
	if rest == 0 || s.in.unacknowledged > 0 || c.bytes == c.drainedBytes {
		return nil
	}
	now := time.Now()
	switch {
	case now.Sub(c.began) > 2*rest:
		*c = cycle{began: now}
		s.call.Socket.hurry(forPacer, false)
	case c.messages >= restMessages && c.bytes < denseBytes && c.trickles(now) && !s.awaitsAnswer():
		s.in.closedAt = now
		s.call.Socket.hurry(forPacer, false)
		return s.setWindow(0)
	}
	c.drainedAt, c.drainedBytes = now, c.bytes
	return nil
}

// restAndOpen is called once the server has stopped sending. A Send ends the rest.
func (s *Stream) restAndOpen() error {
	s.in.cycle, s.in.closedAt = cycle{began: s.in.closedAt}, time.Time{}
	end := s.in.cycle.began.Add(s.call.Pacer.Rest())
	if s.call.Socket != nil { // Streams then wake together, and their backlogs are fresh at the tick.
		end = s.call.Socket.ticker.shortlyBeforeTick(end)
		s.call.Socket.endTurn(false)
	}
	over := time.After(time.Until(end))
	for resting := true; resting && !s.awaitsAnswer(); {
		select {
		case <-s.sent:
		case <-over:
			resting = false
		case <-s.life.Done():
			resting = false
		}
	}
	s.in.cycle.drainedAt = time.Now()
	s.call.Socket.hurry(forPacer, true)
	return s.setWindow(s.call.WindowBytes)
}

// awaitsAnswer is not true for long: an answer that is late is so for want of capacity, and can wait for a rest.
func (s *Stream) awaitsAnswer() bool {
	s.out.Lock()
	defer s.out.Unlock()
	return time.Since(s.out.lastSend) < maxRest/8
}

func (s *Stream) setWindow(bytes uint32) error {
	s.in.unacknowledged++
	s.call.Pacer.count()
	s.call.Pacer.count() // its acknowledgement, which seldom gets a read to itself
	return s.write(func() error {
		return s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: bytes})
	})
}
