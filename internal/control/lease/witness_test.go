package lease

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/peers"
)

// grow returns so many pullers, a and b first, of which each names all the others as its witnesses.
func (w *world) grow(count int) []*puller {
	all := []*puller{w.a, w.b}
	for len(all) < count {
		all = append(all, w.start())
	}
	for _, p := range all {
		p.members = nil
		for _, other := range all {
			if other != p {
				p.members = append(p.members, other.address)
			}
		}
	}
	w.round(slices.Repeat(all, 3)...)
	return all
}

// partition lets the pullers of each side reach only each other.
func (w *world) partition(sides ...[]*puller) {
	closed := peers.New()
	closed.Close()
	for _, side := range sides {
		for _, p := range side {
			p.config.Dial = func(address string) grpc.ClientConnInterface {
				if slices.ContainsFunc(side, func(other *puller) bool { return other.address == address }) {
					return w.pool.Conn(address)
				}
				return closed.Conn(address)
			}
		}
	}
}

// excuse has the pullers lose etcd, and hear that from each other.
func (w *world) excuse(pullers []*puller) {
	for _, p := range pullers {
		p.loseEtcd()
	}
	for _, p := range pullers {
		for len(p.mu.cutOff) < len(pullers)-1 {
			p.askPeers(w.t.Context())
		}
	}
}

// With no end to the grace, the test ends only if the successor does not wait for that.
func TestPullersThatLostEtcdStillWitnessThoseThatFrozeBefore(t *testing.T) {
	w := newWorld(t, 400*time.Millisecond, forever)
	all := w.grow(5)
	w.partition(all[:2], all[2:])
	for range 3 {
		w.excuse(all[:2])
		w.round(w.a, w.b)
	}
	w.takeOver(0)
	<-w.awaitTurn(w.takeOver(0))
}

func TestOnlyAMajorityGoesOnAfterPullersLoseEtcdAndThenEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		pullers, withSuccessor int
		turn, goesOn           bool
	}{
		"one of three is lost": {3, 2, true, false},
		"two of six":           {6, 4, true, false},
		"two of four":          {4, 2, true, false},
		"two of three":         {3, 1, false, true},
		"three of five":        {5, 2, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 400*time.Millisecond, forever)
			all := w.grow(test.pullers)
			far := all[len(all)-1]
			old, _ := w.hold(far, w.takeOver(0))
			w.excuse(all)
			w.partition(all[:test.withSuccessor], all[test.withSuccessor:])
			w.round(w.a)
			turn := w.awaitTurn(w.takeOver(0))
			if test.turn {
				<-turn
			} else {
				for len(w.a.Awaited(w.a.catalog.Cached("orders"))[0]) != test.pullers-test.withSuccessor {
					time.Sleep(w.term / 10)
				}
				w.wantWaiting(turn)
			}
			far.askPeers(t.Context())
			for test.goesOn && old.renew().ValidMs == 0 {
				far.askPeers(t.Context())
			}
			if !test.goesOn && time.Now().Before(far.lapsesLocked()) {
				t.Error("in its successor's turn, the predecessor may still have a lease")
			}
		})
	}
}

func TestASuccessorOutwaitsALeaseThatAMajorityAllowedAfterItsTakeover(t *testing.T) {
	w := newWorld(t, time.Second, forever)
	all := w.grow(5)
	far := all[4]
	w.takeOver(0)
	w.excuse(all)
	w.partition(all[1:], all[:4]) // The last is cut off from a, which alone learns of the takeover.
	successor := w.takeOver(0)
	time.Sleep(w.term)
	for began := time.Now(); far.mu.completeAt.Before(began); {
		far.askPeers(t.Context())
	}
	<-w.awaitTurn(successor)
	if left := time.Until(far.lapsesLocked()); left > 0 {
		t.Errorf("the predecessor's lease has %s left", left)
	}
}
