package slots_test

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

func TestLostBorrowersSlotsReturn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testing.T, *puller){
		"dead":    func(_ *testing.T, p *puller) { p.stop() },
		"cut off": func(t *testing.T, p *puller) { p.cutOff(t) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 1)
			node := nodeHomedAt(c...)
			c[1].page(node).await(t)
			c[1].page(node)
			waiting := c[2].page(node)
			c[0].awaitLent(t, node, 1, 2)
			fault(t, c[1])
			waiting.await(t)
			c[0].awaitLent(t, node, 1, 0)
		})
	}
}

func TestNextHomeTakesOverRunningTasks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c[0].page(nodeHomedAt(c[1], c[2], c[0])).await(t) // so both will see its streams break
	c[0].page(nodeHomedAt(c[2], c[1], c[0])).await(t)
	outliveHome(t, c, c[0].stop)
}

func TestAHomeThatNeverBorrowedIsSucceededOnceItIsNoMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	outliveHome(t, c, func() {
		c[0].stop()
		announce(c[1:], 0)
	})
}

// outliveHome has two pullers borrow all of a node's slots from the first, which then ends.
func outliveHome(t *testing.T, c []*puller, end func()) {
	node := nodeHomedAt(c...)
	next := c[1]
	if slots.HomeOf(node, []string{c[1].addr, c[2].addr}) != next.addr {
		next = c[2]
	}
	running := c[1].page(node).await(t)
	c[2].page(node).await(t)
	waiting := c[2].page(node)

	end()
	next.awaitLent(t, node, 2, 1)
	running.Release()
	waiting.await(t)
}

func TestBorrowerStandsInForASilentHomeAndReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 4)
	home, borrower := c[0], c[1]
	node := nodeHomedAt(c...)
	borrower.page(node).await(t)
	home.page(nodeHomedAt(borrower, home)).await(t) // so both streams are open

	// Each takes half of the slots, since the other may be using the rest.
	heal := home.cutOff(t)
	borrower.probe(slots.Task{Node: node, Class: queue.Recovery}).await(t).Release()
	borrower.page(node).await(t)
	borrower.page(node)
	borrower.awaitLent(t, node, 2, 1)
	home.awaitLent(t, node, 0, 0)
	for range 3 {
		home.page(node)
	}
	home.awaitLent(t, node, 2, 1)

	heal()
	home.awaitLent(t, node, 4, 2)
	borrower.awaitLent(t, node, 0, 0)
}

func TestLastingDisagreementDoesNotStall(t *testing.T) {
	t.Parallel()
	a, b := startPuller(t, 1), startPuller(t, 1)
	a.SetMembers([]string{a.addr})
	b.SetMembers([]string{a.addr, b.addr})
	node := nodeHomedAt(b, a)
	a.page(node).await(t).Release()
	b.page(node).await(t).Release()
}
