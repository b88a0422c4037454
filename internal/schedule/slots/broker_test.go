package slots_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

func TestOnlyTheWindowIsUsedBeforeMembersAreKnown(t *testing.T) {
	t.Parallel()
	p := startPuller(t, 2)
	page := p.page(1)
	first := p.probe(slots.Task{Node: 1, Class: queue.Start}).await(t)
	second := p.probe(slots.Task{Node: 1, Class: queue.Start})
	recovery := p.probe(slots.Task{Node: 1, Class: queue.Recovery})
	first.Release()
	recovery.await(t)
	if page.running() || second.running() {
		t.Fatal("a slot was granted before the members were known")
	}
	announce([]*puller{p}, 0)
	page.await(t)
	second.await(t)
}

func TestRecoveriesDisplaceAnotherPullersPages(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	home, scanner, recoverer := c[0], c[1], c[2]
	node := nodeHomedAt(c...)
	a, b, waiting := scanner.page(node).await(t), scanner.page(node).await(t), scanner.page(node)
	recovery := slots.Task{Node: node, Class: queue.Recovery}
	recoverer.probe(recovery).await(t) // in the window
	second, third := recoverer.probe(recovery), recoverer.probe(recovery)
	home.awaitLent(t, node, 2, 3)

	time.Sleep(slots.Term)
	a.Release()
	second.await(t)
	second.Release()
	third.await(t)
	if waiting.running() {
		t.Fatal("a second page passed a recovery")
	}
	b.Release()
	waiting.await(t)
}

func TestOrderHoldsAcrossPullers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	node := nodeHomedAt(c...)
	holder := c[1].page(node).await(t)
	for range 1000 {
		c[1].page(node).Release()
	}
	next := c[1].page(node)
	for range 1000 {
		c[1].page(node)
	}
	c[0].awaitLent(t, node, 1, 1001)
	small := c[2].probe(slots.Task{Node: node, Class: queue.Page, Owner: 7, Due: time.Now().Add(time.Hour)})
	repair := c[2].probe(slots.Task{Node: node, Class: queue.History})
	c[0].awaitLent(t, node, 1, 1003)

	for _, successor := range []probe{repair, small, next} {
		time.Sleep(slots.Term)
		holder.Release()
		holder = successor.await(t)
	}
}

func TestHungNodeAffectsNoOther(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 2, 1)[0]
	for range 100 {
		p.page(0)
		p.probe(slots.Task{Node: 0, Class: queue.Recovery})
	}
	for node := range uint64(20) {
		p.page(1 + node).await(t).Release()
	}
}

func TestCapChangesWhileRunning(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 1, 1)[0]
	first, second, third := p.page(1), p.page(1), p.page(1)
	first.await(t)
	p.SetCap(2)
	second.await(t)
	p.SetCap(1)
	time.Sleep(slots.Term)
	first.Release()
	first.Release()
	p.awaitLent(t, 1, 1, 1)
	second.Release()
	third.await(t)
	if p.Cap() != 1 {
		t.Errorf("cap is %d, want 1", p.Cap())
	}
}

func TestMetricsShowALongWait(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 1, 1)[0]
	p.page(1).await(t)
	p.probe(slots.Task{Node: 1, Class: queue.Page, Since: time.Now().Add(-time.Hour)})
	if queued, active := p.metric(t, "queued_tasks"), p.metric(t, "active_scans"); queued != 1 || active != 1 {
		t.Errorf("%v queued and %v active, want one each", queued, active)
	}
	if age := p.metric(t, "oldest_task_age_seconds"); age < 3599 {
		t.Errorf("oldest task is %v s old, want an hour", age)
	}
	await(t, "a violation", func() bool { return p.metric(t, "scheduler_invariant_violations_total") > 0 })
}

func TestBadRequestsAreRefused(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 1, 1)[0]
	p.page(1).await(t).Release()
	pool := peers.New()
	defer pool.Close()
	view := &peerv1.BorrowerView{Address: "other", Homes: []string{p.addr}}
	for name, req := range map[string]*peerv1.BorrowRequest{
		"no view":        {},
		"own address":    {View: &peerv1.BorrowerView{Address: p.addr, Homes: view.Homes}},
		"no homes":       {View: &peerv1.BorrowerView{Address: "other"}},
		"unsent grants":  {View: view, GrantsSeen: 1},
		"missing counts": {View: view, Nodes: []*peerv1.NodeUsage{{NodeId: 1}}},
		"unknown class": {View: view, Nodes: []*peerv1.NodeUsage{
			{NodeId: 1, Running: make([]uint32, queue.Classes), Demands: []*peerv1.SlotDemand{{Class: 256}}},
		}},
	} {
		stream, err := peerv1.NewSlotsClient(pool.Conn(p.addr)).Borrow(t.Context())
		if err == nil {
			err = stream.Send(req)
		}
		for err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("%s: got %v, want InvalidArgument", name, err)
		}
	}
	p.page(1).await(t)
}
