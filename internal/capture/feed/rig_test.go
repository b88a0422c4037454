package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	plentyOfMemory = 1 << 30
	slotsPerNode   = 4
)

// rig is a feed on a fake clock, with a real scheduler. The test does the
// work of the feed's goroutines, one step at a time.
type rig struct {
	*Feed
	t      *testing.T
	cursor *changelog.Cursor
	// directory is what the placement server answers, in key order.
	directory []tikv.Route
	// sent is the requests that each node has yet to read.
	sent map[uint64][]tikv.Request
	// groups is the name under which each shard was last registered.
	groups  map[uint64]uint64
	blocked reports
}

// reports is the shards that the lock resolver has been told of, by transaction.
type reports map[uint64]map[uint64]bool

func (reports) Run(context.Context) {}

// Push succeeds, but for the shard on the right.
func (reports) Push(_ context.Context, route tikv.Route, _ uint64) keys.Set {
	if route.Shard == right.Shard {
		return keys.Set{route.Range}
	}
	return nil
}

func (r reports) Report(route tikv.Route, startTS uint64) {
	if r[startTS] == nil {
		r[startTS] = make(map[uint64]bool)
	}
	r[startTS][route.Shard] = true
}

// idleStream stands for a connection that the test reads and writes by hand.
type idleStream struct{ tikv.Stream }

func (idleStream) Unanswered() time.Duration { return 0 }

func (idleStream) Hurry(bool) {}

func withRig(t *testing.T, memoryBytes int64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		quiet := slog.New(slog.DiscardHandler)
		broker := slots.New(slots.Config{Self: "self", Cap: slotsPerNode, Logger: quiet})
		broker.SetMembers([]string{"self"})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = broker.Run(ctx) }()

		r := &rig{t: t, sent: make(map[uint64][]tikv.Request), groups: make(map[uint64]uint64), Feed: New(Config{
			Store: new(tikv.Store), Slots: broker, Log: changelog.New(changelog.Config{MemoryBytes: plentyOfMemory}),
			MemoryBytes: memoryBytes, Now: tso.FromTime(time.Now()), Logger: quiet,
		})}
		r.cursor = r.log.NewCursor()
		_ = r.cursor.Add(keys.Set{keys.Everything}, 0)
		r.blocked = make(reports)
		r.resolver = r.blocked
		r.stop() // so that it dials no node
		r.pass(5 * time.Second)
		test(r)
		r.audit()
	})
}

func span(start, end string) keys.Range { return keys.NewRange([]byte(start), []byte(end)) }
func set(start, end string) keys.Set    { return keys.Set{span(start, end)} }

func route(shard, version, node uint64, start, end string) tikv.Route {
	return tikv.Route{Range: span(start, end), Shard: shard, Version: version, Node: node}
}

// pass lets time go by, and the scheduler start what it can.
func (r *rig) pass(d time.Duration) {
	time.Sleep(d)
	r.settle()
	r.now.Store(max(r.Now(), tso.FromTime(time.Now())))
}

// settle is the scheduler and the nodes' senders doing all that they can.
func (r *rig) settle() {
	for busy := true; busy; {
		synctest.Wait()
		busy = false
		for _, n := range r.nodeList {
			if n.conn == nil && n.state != nodeDown {
				n.markUp(idleStream{}, func(error) {})
			}
			select {
			case <-n.wakeSender:
				_, requests := n.takeRequests()
				r.sent[n.stream], busy = append(r.sent[n.stream], requests...), true
			default:
			}
		}
	}
}

// routerTurn has at most limit routes in each answer. It returns what was asked.
func (r *rig) routerTurn(limit int) keys.Set {
	recoveries, starts, _ := r.takeDue(time.Now())
	r.answer(recoveries, limit)
	r.answer(starts, limit)
	return recoveries.Union(starts)
}

func (r *rig) answer(asked keys.Set, limit int) {
	routes := slices.DeleteFunc(slices.Clone(r.directory), func(route tikv.Route) bool { return !asked.Overlaps(route.Range) })
	var rest keys.Set
	if len(routes) >= limit {
		routes, rest = routes[:limit], asked.After(routes[limit-1].Range.End)
	}
	r.useRoutes(routes)
	r.retryUnrouted(asked, rest)
	r.settle()
}

// reroute waits out every back-off, and looks up what is due.
func (r *rig) reroute() {
	r.pass(3 * retryBackoff.Max)
	r.routerTurn(tikv.MaxLookup)
}

// requests returns what was sent to a node since the last call.
func (r *rig) requests(node uint64) []tikv.Request {
	r.settle()
	sent := r.sent[node]
	delete(r.sent, node)
	for _, request := range sent {
		if !request.Deregister {
			r.groups[request.Route.Shard] = request.Group
		}
	}
	return sent
}

// crash breaks a node's stream.
func (r *rig) crash(node uint64) {
	r.nodes[node].markDown(errors.New("crashed"))
	delete(r.sent, node)
}

// watchdogTurn looks at every node, without counting the time that they have been quiet.
func (r *rig) watchdogTurn() {
	for _, n := range r.nodeList {
		n.check(false, true)
	}
}

// receive applies a message and publishes its effects.
func (r *rig) receive(node uint64, batch tikv.Batch) {
	r.t.Helper()
	if err := r.nodes[node].apply(&batch); err != nil {
		r.t.Fatal(err)
	}
	r.publishOnce()
	r.settle()
}

// readSafepoint is one turn of the verifier.
func (r *rig) readSafepoint(ts uint64) {
	r.nextCheck.Swap(new(safepointCheck)).safepoint.Store(&ts)
}

// published is one turn of the publisher. It returns what the log has gained since the last call.
func (r *rig) published() (changes []change.Change) {
	r.publishOnce()
	for more := true; more; {
		batch, err := r.cursor.Read()
		if err != nil {
			r.t.Fatal(err)
		}
		changes, more = slices.AppendSeq(changes, change.All(batch.Changes)), batch.More
	}
	return changes
}

// start follows routes from timestamp 100, and leaves their registrations to be read with requests.
func (r *rig) start(routes ...tikv.Route) {
	r.directory = routes
	for _, route := range routes {
		r.Follow(keys.Set{route.Range}, 100)
	}
	r.routerTurn(tikv.MaxLookup)
}

// startLive follows routes from timestamp 100, with empty catch-ups.
func (r *rig) startLive(routes ...tikv.Route) {
	r.start(routes...)
	r.initializeAll()
}

func (r *rig) initializeAll() {
	for node := range r.nodes {
		for sent := r.requests(node); len(sent) > 0; sent = r.requests(node) {
			for _, request := range sent {
				if !request.Deregister { // not by send, which would swallow the requests that these answers make room for
					r.receive(node, tikv.Batch{Events: []tikv.Event{{Group: request.Group, Shard: request.Route.Shard, Rows: []tikv.Row{initialized}}}})
				}
			}
		}
	}
	r.readSafepoint(0)
}

func (r *rig) send(from tikv.Route, rows ...tikv.Row) {
	r.t.Helper()
	r.requests(from.Node)
	r.receive(from.Node, tikv.Batch{Events: []tikv.Event{{Group: r.groups[from.Shard], Shard: from.Shard, Rows: rows}}})
}

func (r *rig) reject(from tikv.Route, failure tikv.ShardError) {
	r.t.Helper()
	r.requests(from.Node)
	r.receive(from.Node, tikv.Batch{Events: []tikv.Event{{Group: r.groups[from.Shard], Shard: from.Shard, Err: &failure}}})
}

// outdated is the refusal that lists what has become of a shard, as it comes off the wire.
func outdated(current ...tikv.Route) tikv.ShardError {
	failure := tikv.ShardError{Reason: tikv.EpochNotMatch}
	for _, route := range current {
		region := &metapb.Region{
			Id: route.Shard, RegionEpoch: &metapb.RegionEpoch{Version: route.Version}, Peers: []*metapb.Peer{{StoreId: route.Node}},
			StartKey: codec.EncodeBytes(nil, []byte(route.Range.Start)),
		}
		if end := route.Range.EndBytes(); end != nil {
			region.EndKey = codec.EncodeBytes(nil, end)
		}
		failure.Regions = append(failure.Regions, region)
	}
	return failure
}

func (r *rig) resolve(ts uint64, routes ...tikv.Route) {
	r.t.Helper()
	for _, from := range routes {
		r.receive(from.Node, tikv.Batch{Resolved: tikv.Resolved{Group: r.groups[from.Shard], TS: ts, Shards: []uint64{from.Shard}}})
	}
}

var initialized = tikv.Row{Kind: tikv.Initialized}

func prewrite(key, value string, startTS uint64) tikv.Row {
	return tikv.Row{Kind: tikv.Prewrite, Key: []byte(key), Value: []byte(value), StartTS: startTS}
}

func commit(key string, startTS, commitTS uint64) tikv.Row {
	return tikv.Row{Kind: tikv.Commit, Key: []byte(key), StartTS: startTS, CommitTS: commitTS}
}

// erase makes a prewrite or a commit that of a delete.
func erase(row tikv.Row) tikv.Row {
	row.Delete = true
	return row
}

func rollback(key string, startTS uint64) tikv.Row {
	return tikv.Row{Kind: tikv.Rollback, Key: []byte(key), StartTS: startTS}
}

func committed(key, value string, commitTS uint64) tikv.Row {
	return tikv.Row{Kind: tikv.Committed, Key: []byte(key), Value: []byte(value), StartTS: commitTS - 1, CommitTS: commitTS}
}

// wantLogged checks the changes since the last call, each written as "PUT key=value@ts".
func (r *rig) wantLogged(want ...string) {
	r.t.Helper()
	var got []string
	for _, c := range r.published() {
		got = append(got, fmt.Sprintf("%s %s=%s@%d", c.Op, c.Key, c.Value, c.CommitTS))
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("logged %q, want %q", got, want)
	}
}

// coverage returns the timestamps between which the log has every change of set, or zeros if not all of it is followed.
func (r *rig) coverage(set keys.Set) (since, resolved uint64) {
	if len(r.Unfollowed(set)) == 0 {
		_, since = r.Missing(set, change.NoPrevious, keys.Progress{})
		since = max(since, r.log.Floor())
	}
	return since, r.Resolved(set)
}

func (r *rig) wantCoverage(of keys.Range, since, resolved uint64) {
	r.t.Helper()
	if gotSince, gotResolved := r.coverage(keys.Set{of}); gotSince != since || gotResolved != resolved {
		r.t.Fatalf("the log covers %v from %d to %d, want from %d to %d", of, gotSince, gotResolved, since, resolved)
	}
}

// wantRegistrations checks the shards registered on a node since the last call, each written as "shard from checkpoint".
func (r *rig) wantRegistrations(node uint64, want ...string) {
	r.t.Helper()
	defer r.publishNodes()
	var got []string
	for _, request := range r.requests(node) {
		if !request.Deregister {
			got = append(got, fmt.Sprintf("%d from %d", request.Route.Shard, request.Checkpoint))
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		r.t.Fatalf("registered %q on node %d, want %q", got, node, want)
	}
}

func (r *rig) gaps(reason string) int {
	return int(testutil.ToFloat64(r.metrics.gaps.WithLabelValues(reason)))
}

// audit checks that every followed key is registered or waits somewhere, and that no slot or byte has leaked.
func (r *rig) audit() {
	r.t.Helper()
	r.settle()
	r.publishNodes()
	var count [replaced]uint64
	var awaitsSafepoint uint64 // whole catch-ups, which have given their slots back
	var bytes int64
	locks, shedding := 0, 0 // a shard that sheds may list one lock that its node does not have
	end := ""
	for _, s := range r.table.Find(keys.Set{keys.Everything}, nil) {
		if s.Span().Start != end || s.Span().Empty() {
			r.t.Fatalf("the entry %v does not follow %q", s.Span(), end)
		}
		end = s.Span().End
		if !r.accountedFor(s) {
			r.t.Fatalf("nothing will move %v on from state %d", s.Span(), s.State())
		}
		resolved := s.resolved
		if s.registered() {
			m := r.nodes[s.stream()].shards.find(s.route.Name())
			resolved = max(resolved, m.resolved)
			if m.resting && !s.rows.Empty() {
				r.t.Fatalf("%v rests with rows in flight", s.Span())
			}
		}
		if resolved != s.Published() {
			r.t.Fatalf("%v is resolved to %d, and published as %d", s.Span(), resolved, s.Published())
		}
		count[s.State()]++
		if s.State() == catchingUp && s.attempt.awaitsSafepoint {
			awaitsSafepoint++
		}
		if s.rows.Recount() != 0 {
			r.t.Fatalf("the memory of %v changed without being counted", s.Span())
		}
		bytes += s.rows.Bytes()
		for range s.rows.OpenLocks() {
			locks++
		}
		if s.rows.Shedding() {
			shedding++
		}
	}
	if end != keys.Infinity {
		r.t.Fatalf("the table ends at %q", end)
	}
	var catchUps uint64
	for _, n := range r.nodeList {
		locks, catchUps = locks-n.locks.Len(), catchUps+uint64(n.catchUps)
		awaited := slices.DeleteFunc(slices.Clone(n.shards.members), func(m member) bool { return !m.onClock || m.listed })
		if len(awaited) != n.shards.awaited {
			r.t.Fatalf("node %d awaits %d shards' listings, and counts %d", n.id, len(awaited), n.shards.awaited)
		}
		if n.registrations != n.shards.count() {
			r.t.Fatalf("node %d counts %d registrations of %d", n.id, n.registrations, n.shards.count())
		}
	}
	if bytes != r.memoryBytes || locks < 0 || locks > shedding {
		r.t.Fatalf("the shards hold %d bytes of the feed's %d, and %d locks more than the nodes", bytes, r.memoryBytes, locks)
	}
	var waiting, running uint64
	queues, _ := r.slots.Stats()
	for _, q := range queues {
		waiting, running = waiting+q.Queued, running+q.Running
	}
	if catchUps != running {
		r.t.Fatalf("the nodes count %d catch-ups, and %d hold slots", catchUps, running)
	}
	if waiting != count[queued] || running != count[catchingUp]-awaitsSafepoint {
		r.t.Fatalf("%d tasks wait and %d run, for %d queued shards and %d catch-ups", waiting, running, count[queued], count[catchingUp]-awaitsSafepoint)
	}
}

func (r *rig) accountedFor(s *shard) bool {
	switch s.State() {
	case unfollowed:
		return s.resolved == never && s.rows.Bytes() == 0
	case backingOff, polled:
		if s.attempt.withheld {
			return slices.Contains(r.nodes[s.stream()].jam.withheld, s)
		}
		return slices.ContainsFunc(r.retries, func(e retry) bool { return e.shard == s && e.due.Equal(s.attempt.due) })
	case parked:
		return slices.Contains(r.nodes[s.stream()].parked, s)
	case queued:
		return s.attempt.ticket != nil
	case catchingUp, live:
		return r.nodes[s.stream()].shards.has(s)
	default:
		return false // only during a look-up
	}
}

// publishOnce is one turn of the publisher, both stages.
func (r *rig) publishOnce() {
	var e release
	overLimit := r.gather(&e)
	r.deliver(&e)
	if overLimit {
		r.shed()
	}
}

func (r *rig) publishNodes() { r.lockEverything()() }
