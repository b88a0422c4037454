package queue_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	permits   = 6
	modelFor  = 10 * time.Second
	modelTerm = 250 * time.Millisecond
	// modelStep divides every time in the model.
	modelStep = 250 * time.Microsecond
)

// nodeModel is a storage node that serves registrations first in first out, and pullers that always have more to send.
// Each of the node's slots is lent to one puller after another for a term, and idles for a round trip to its home in between.
type nodeModel struct {
	pullers   int
	roundTrip time.Duration
	// catchUp is how long a registration of that puller holds one of the node's permits.
	catchUp func(puller int) time.Duration

	// unread, if set, is how long an answer waits at a saturated puller, if it finds no other waiting.
	unread func() time.Duration

	windows []queue.Window
	inboxes map[int][]func()
	slots   []int // how many each puller has
	events  map[time.Duration][]func()
	now     time.Duration
	waiting []modelRequest
	running int
	grants  int

	served      []int
	mostWaiting int
}

type modelRequest struct {
	puller   int
	answered func()
}

func (m *nodeModel) run() {
	m.windows, m.slots, m.served = make([]queue.Window, m.pullers), make([]int, m.pullers), make([]int, m.pullers)
	m.events = make(map[time.Duration][]func())
	m.inboxes = make(map[int][]func())
	for p := range m.pullers {
		m.windows[p].SetWire(m.roundTrip, 0)
		m.windows[p].Saturated = m.unread != nil
		m.fill(p)
	}
	for range permits {
		m.grant()
	}
	for ; m.now < modelFor; m.now += modelStep {
		for _, event := range m.events[m.now] {
			event()
		}
		delete(m.events, m.now)
		m.serve()
	}
}

func (m *nodeModel) after(d time.Duration, event func()) {
	at := m.now + max(d, modelStep)
	m.events[at] = append(m.events[at], event)
}

func (m *nodeModel) fill(p int) {
	for range m.windows[p].Room() {
		m.windows[p].Enter()
		m.send(p, m.windows[p].Leave)
	}
}

// grant gives a slot to the puller that holds the fewest, in turn.
func (m *nodeModel) grant() {
	m.grants++
	for m.slots[m.grants%m.pullers] > slices.Min(m.slots) {
		m.grants++
	}
	p := m.grants % m.pullers
	m.slots[p]++
	m.useSlot(p, m.now+modelTerm)
}

func (m *nodeModel) useSlot(p int, termEnd time.Duration) {
	m.send(p, func() {
		if m.now < termEnd {
			m.useSlot(p, termEnd)
			return
		}
		m.slots[p]--
		m.after(m.roundTrip, m.grant)
	})
}

func (m *nodeModel) send(p int, release func()) {
	sent, outstanding, together := m.now, m.windows[p].Used()+m.slots[p], m.windows[p].Send(m.now)
	answered := func() {
		release()
		m.served[p]++
		m.windows[p].Served(outstanding, together, m.now-sent, m.now)
		m.fill(p)
	}
	m.after(m.roundTrip/2, func() { m.waiting = append(m.waiting, modelRequest{p, answered}) })
}

func (m *nodeModel) serve() {
	for ; m.running < permits && len(m.waiting) > 0; m.running++ {
		request := m.waiting[0]
		m.waiting = m.waiting[1:]
		m.after(m.catchUp(request.puller), func() {
			m.running--
			m.after(m.roundTrip/2, func() { m.receive(request) })
		})
	}
	m.mostWaiting = max(m.mostWaiting, len(m.waiting))
}

func (m *nodeModel) receive(request modelRequest) {
	p := request.puller
	if m.unread == nil {
		request.answered()
	} else if m.inboxes[p] = append(m.inboxes[p], request.answered); len(m.inboxes[p]) == 1 {
		m.after(m.unread(), func() {
			for _, answered := range m.inboxes[p] {
				answered()
			}
			m.inboxes[p] = nil
		})
	}
}

// busy returns the share of the node's time that so many of the last puller's catch-ups took.
func (m *nodeModel) busy(served ...int) float64 {
	var work time.Duration
	for _, count := range served {
		work += time.Duration(count) * m.catchUp(m.pullers-1)
	}
	return work.Seconds() / modelFor.Seconds() / permits
}

func TestWindowsKeepANodeBusyAndItsQueueShort(t *testing.T) {
	const ms = time.Millisecond
	for _, catchUp := range []time.Duration{2 * ms, 20 * ms, 100 * ms} {
		for _, roundTrip := range []time.Duration{0, 15 * ms, 80 * ms} {
			for _, pullers := range []int{1, 3, 12, 48} {
				t.Run(fmt.Sprintf("%d pullers %v away, catch-ups of %v", pullers, roundTrip, catchUp), func(t *testing.T) {
					m := nodeModel{pullers: pullers, roundTrip: roundTrip, catchUp: func(int) time.Duration { return catchUp }}
					m.run()
					busy, backlog := m.busy(m.served...), time.Duration(m.mostWaiting)*catchUp/permits
					t.Logf("busy %.2f, at most %v waiting", busy, backlog)
					if busy < 0.85 {
						t.Errorf("the node was busy for %.2f of the time", busy)
					}
					if m.mostWaiting > pullers && backlog > 100*ms {
						t.Errorf("%d registrations waited, which is %v of the node's work", m.mostWaiting, backlog)
					}
				})
			}
		}
	}
}

// Three pullers may have a wide window. Each reads its answers at once or much later, as its processors allow.
func TestTheWindowsOfSaturatedPullersStayWithinTheCap(t *testing.T) {
	const ms = time.Millisecond
	for _, catchUp := range []time.Duration{2 * ms, 6 * ms} {
		for _, longest := range []time.Duration{10 * ms, 40 * ms, 100 * ms} {
			for _, pullers := range []int{1, 3} {
				random := rand.New(rand.NewPCG(uint64(pullers), uint64(longest)))
				m := nodeModel{pullers: pullers, catchUp: func(int) time.Duration { return catchUp }}
				m.unread = func() time.Duration { return time.Duration(random.Int64N(int64(longest))).Truncate(modelStep) }
				m.run()
				backlog, mostWaiting := time.Duration(m.mostWaiting)*catchUp/permits, time.Duration(pullers)*(queue.StandingWork+catchUp)
				if backlog > mostWaiting || backlog < queue.StandingWork/2 {
					t.Errorf("with %d pullers up to %v late, %v of catch-ups of %v waited", pullers, longest, backlog, catchUp)
				}
			}
		}
	}
}

// After a fault the puller's own link is full, and each answer is later than the quickest by that queue.
func TestAWindowStaysOpenBehindAQueueOnThePullersLink(t *testing.T) {
	const roundTrip, linkQueue, catchUp = 10 * time.Millisecond, 45 * time.Millisecond, 2 * time.Millisecond
	var w queue.Window
	w.SetWire(roundTrip, linkQueue)
	for range 20 {
		w.Served(w.Room()+1, 1, roundTrip+linkQueue+catchUp, 0) // one more holds a slot
	}
	if w.Room() < permits {
		t.Errorf("the window holds %d", w.Room())
	}
}

// A catch-up holds its permit while it waits behind its stream's backlog.
func TestAStreamThatIsBehindLeavesPermitsForTheOthers(t *testing.T) {
	const quick, behind = 2 * time.Millisecond, 500 * time.Millisecond
	m := nodeModel{pullers: 3, roundTrip: 15 * time.Millisecond, catchUp: func(puller int) time.Duration {
		if puller == 0 {
			return behind
		}
		return quick
	}}
	m.run()
	if share := m.busy(m.served[1:]...); share < 0.45 {
		t.Errorf("the two other pullers had %.2f of the node", share)
	}
}

func TestAWindowStaysAsSmallAsABusyNodeWantsIt(t *testing.T) {
	var w queue.Window
	for range 7 {
		w.Served(8, 8, time.Millisecond, 0)
	}
	w.Hold(time.Second)
	for range 3 {
		w.Shrink()
	}
	w.Served(8, 8, time.Millisecond, time.Second/2)
	if w.Room() != 5 {
		t.Errorf("after three of eight were refused, there is room for %d", w.Room())
	}
	w.Served(8, 8, time.Millisecond, time.Second)
	if w.Room() != 6 {
		t.Errorf("a second later there is room for %d, want 6", w.Room())
	}
}

func TestAnswersThatWaitAtThePullerDoNotNarrowAWindow(t *testing.T) {
	for saturated, want := range map[bool]int{false: 1, true: 21} {
		var w queue.Window
		for range 20 {
			w.Served(20, 20, time.Millisecond, 0)
		}
		w.Saturated = saturated
		for range 20 {
			w.Served(20, 20, time.Second, 0)
		}
		if w.Room() != want {
			t.Errorf("saturated is %t, and there is room for %d", saturated, w.Room())
		}
	}
}
