package health

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// Each peer is asked every interval, or less often in a cluster so large that the calls would be under callSpacing apart.
	interval, callSpacing = 250 * time.Millisecond, 15 * time.Millisecond
	// A delay counts once it has lasted for so many measurements.
	lastingSamples = 4
	// Time with no room adds up to longestShortage, and time with room wears it off. Above briefShortage the puller is saturated.
	briefShortage, longestShortage = 2 * time.Second, 10 * time.Second
	// A puller limps from when it has been slow for limpsAfter until it has been neither slow nor behind a bad path for limpsFor.
	// It seems well whenever its readers have just left.
	limpsAfter, limpsFor = 1500 * time.Millisecond, 15 * time.Second
	// A path that loses a fifth of its packets delays some answer by Margin within tardyFor.
	tardyFor = 10 * time.Second
)

// Config connects a Board to its process.
type Config struct {
	Self string
	// Measure returns the process's own health at this moment.
	Measure func() Health
	// HoldsBack, if set, reports whether an established stream waits for room. That is no sign of much unless it lasts.
	HoldsBack func() bool
	// Peers lists the other pullers.
	Peers func() []string
	Dial  func(address string) grpc.ClientConnInterface
}

// Board has a process's own health, and its peers' by heartbeats. It needs no etcd, and is safe for concurrent use.
type Board struct {
	config Config

	mu sync.Mutex
	// samples is the last of its own, oldest first.
	samples   [lastingSamples]Health
	sampledAt time.Time
	shortage  time.Duration
	// slowFor is for how long it has been slow without a break, and limpsUntil is zero or past unless it limps.
	slowFor    time.Duration
	limpsUntil time.Time
	peers      map[string]*peer
}

type peer struct {
	said   Health
	asking bool
	// waited is for how long it has left a heartbeat unanswered. It grows by ticks, so a pause of this process counts against no peer.
	waited time.Duration
	// tardyUntil is tardyFor after the last answer that took longer than Margin, though the peer was not late.
	tardyUntil time.Time
}

// NewBoard returns one on which all are fresh until Run.
func NewBoard(config Config) *Board {
	return &Board{config: config, peers: map[string]*peer{}, sampledAt: time.Now()}
}

// Run works until ctx ends.
func (b *Board) Run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for rested := time.Duration(0); wait.Sleep(ctx, interval); rested += interval {
		own, addresses := b.config.Measure(), b.config.Peers()
		holdsBack := b.config.HoldsBack != nil && b.config.HoldsBack()
		due := rested >= callSpacing*time.Duration(len(addresses))-interval
		if due {
			rested = -interval
		}
		b.mu.Lock()
		own.Delay = max(own.Delay, time.Since(b.sampledAt)-2*interval) // The process may have been paused.
		if !own.Late() && b.hasBadPathLocked() {
			own.Outrun, own.Cause = true, "its path to the other pullers is slow"
		}
		if own.HasRoom() && !holdsBack {
			b.shortage = max(b.shortage-interval, 0)
		} else {
			b.shortage = min(b.shortage+interval, longestShortage)
		}
		own.Saturated = own.Saturated || b.shortage > briefShortage
		b.samples, b.sampledAt = [lastingSamples]Health(append(b.samples[1:], own)), time.Now()
		maps.DeleteFunc(b.peers, func(address string, _ *peer) bool { return !slices.Contains(addresses, address) })
		for _, address := range addresses {
			if b.peers[address] == nil {
				b.peers[address] = new(peer)
			}
			if p := b.peers[address]; p.asking {
				p.waited += interval
			} else if due {
				p.asking = true
				asking.Go(func() { b.ask(ctx, address, p) })
			}
		}
		b.mu.Unlock()
		b.noteSlow(b.Slow(b.config.Self))
	}
}

func (b *Board) noteSlow(slow bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slowFor += interval; !slow {
		b.slowFor = 0
	}
	if b.slowFor >= limpsAfter || b.hasBadPathLocked() {
		b.limpsUntil = time.Now().Add(limpsFor)
	}
}

// Limps reports whether this process has lately been slow for a while.
func (b *Board) Limps() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.limpsUntil)
}

func (b *Board) ask(ctx context.Context, address string, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, 2*goneAfter)
	defer cancel()
	asked := time.Now()
	answer, err := peerv1.NewPeerClient(b.config.Dial(address)).Heartbeat(ctx, new(peerv1.HeartbeatRequest))
	b.mu.Lock()
	defer b.mu.Unlock()
	*p = peer{tardyUntil: p.tardyUntil, said: Health{
		Delay: time.Duration(answer.GetDelayMs()) * time.Millisecond, Cause: answer.GetCause(), Congested: answer.GetCongested(), Saturated: answer.GetSaturated(),
		Scanning: answer.GetScanning(), Outrun: answer.GetOutrun(), Gone: err != nil,
	}}
	if !p.said.Late() && time.Since(asked) > Margin {
		p.tardyUntil = time.Now().Add(tardyFor)
	}
}

// hasBadPathLocked reports whether this process limps, and most of its peers' answers have lately been slow to come.
// It would look fresh otherwise, since its readers have left, and their verdicts do not get through.
func (b *Board) hasBadPathLocked() bool {
	now, balance := time.Now(), 0
	for _, p := range b.peers {
		if now.Before(p.tardyUntil) {
			balance++
		} else if !p.said.Gone {
			balance--
		}
	}
	return balance > 0 && now.Before(b.limpsUntil)
}

// Answer is this process's answer to a heartbeat.
func (b *Board) Answer() *peerv1.HeartbeatResponse {
	own := b.Of(b.config.Self)
	return &peerv1.HeartbeatResponse{
		DelayMs: uint64(own.Delay.Milliseconds()), Cause: own.Cause, Congested: own.Congested, Saturated: own.Saturated,
		Scanning: own.Scanning, Outrun: own.Outrun,
	}
}

// Of returns the health of this process or a peer. One that is not listed is gone.
func (b *Board) Of(address string) Health {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ofLocked(address)
}

func (b *Board) ofLocked(address string) Health {
	if address == b.config.Self {
		lasting := b.samples[lastingSamples-1]
		for _, sample := range b.samples {
			lasting.Delay, lasting.Outrun = min(lasting.Delay, sample.Delay), lasting.Outrun && sample.Late()
		}
		return lasting
	}
	p := b.peers[address]
	if p == nil {
		return Health{Gone: true}
	}
	known := p.said
	known.Gone = known.Gone || p.waited >= goneAfter
	return known
}

// Proven reports whether this process has been fresh for all of the last second. A hiccup or a pause makes it neither late nor proven.
func (b *Board) Proven() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.sampledAt) < 2*interval+Margin && !slices.ContainsFunc(b.samples[:], Health.Late)
}

// Slow reports whether some other puller has room, and is clearly better than the one at address.
func (b *Board) Slow(address string) bool { return b.beside(address, Health.SlowBeside) }

// beside reports whether the puller at address has no room, and is worse than some other.
func (b *Board) beside(address string, worse func(judged, other Health) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	judged := b.ofLocked(address)
	return !judged.HasRoom() && slices.ContainsFunc(append(slices.Collect(maps.Keys(b.peers)), b.config.Self), func(other string) bool {
		return worse(judged, b.ofLocked(other))
	})
}

// Avoids reports whether a puller is slow, or saturated while another has room. A stream that is late there is better off elsewhere.
func (b *Board) Avoids(address string) bool {
	return b.beside(address, func(judged, other Health) bool {
		return judged.SlowBeside(other) || judged.Saturated && other.HasRoom()
	})
}

// HasBetterPath reports whether a stream that waits for the network to host might be fresher at another puller.
// It would not if half of the others wait for that host too, since the link that is full is then the host's own.
func (b *Board) HasBetterPath(host string) bool {
	free, congested := b.pathsTo(host)
	return free > congested
}

// HasFullLink reports whether the host's own link is full, by the same measure.
func (b *Board) HasFullLink(host string) bool {
	free, congested := b.pathsTo(host)
	return congested > 0 && congested >= free
}

// pathsTo counts the peers that wait for the network to host, and the others that have room.
func (b *Board) pathsTo(host string) (free, congested int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for address := range b.peers {
		if other := b.ofLocked(address); slices.Contains(other.Congested, host) {
			congested++
		} else if other.HasRoom() {
			free++
		}
	}
	return free, congested
}
