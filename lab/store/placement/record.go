package placement

import (
	"maps"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

type report struct {
	Node   topology.Node
	Number uint64
	link.Report
}

// record adds up the nodes' reports. Its slices of history are only appended
// to, so a query copies their headers under the lock and reads them outside it.
type record struct {
	control.Record
	origin   uint64
	gauges   gauges         // the latest
	rounds   [][]link.Round // by node
	reshapes []*reshape
	pages    map[uint64][]control.Page
	// watched is whether a shard has a registration, or is waiting for one, by id.
	watched           []bool
	waits             map[uint64]control.Wait
	rejections, reads recent
}

type requester struct {
	shard  uint64
	puller int
}

// recent holds the times of the last control.RetryWindow of some kind of request.
type recent map[requester][]uint64

func newRecord(origin uint64, nodes int) *record {
	return &record{
		Record: control.Record{Nodes: make([][]control.Second, nodes)},
		origin: origin, rounds: make([][]link.Round, nodes), pages: map[uint64][]control.Page{},
		waits: map[uint64]control.Wait{}, rejections: recent{}, reads: recent{},
	}
}

// bucket returns the load at ts, extending the series up to it.
func (r *record) bucket(ts uint64) *control.Load {
	first := r.origin / control.Bucket
	i := int(max(ts/control.Bucket, first) - first)
	for len(r.Load) <= i {
		r.Load = append(r.Load, control.Load{At: (first + uint64(len(r.Load))) * control.Bucket})
	}
	return &r.Load[i]
}

func (r *record) addSecond(node topology.Node, l control.Load) {
	seconds := r.Nodes[node]
	if at := l.At - l.At%(1000*workload.Millisecond); len(seconds) == 0 || seconds[len(seconds)-1].At < at {
		seconds = append(seconds, control.Second{At: at})
	}
	s := &seconds[len(seconds)-1]
	s.PagesServed, s.Registrations = s.PagesServed+l.PagesServed, max(s.Registrations, l.Registrations)
	s.PageTime, s.CatchupTime = s.PageTime+l.PageTime, s.CatchupTime+l.CatchupTime
	r.Nodes[node] = seconds
}

func (r *record) add(report *report, shards *topology.Table) {
	for _, l := range report.Loads {
		r.addSecond(report.Node, l)
		sum := r.bucket(l.At)
		sum.NodePages, sum.NodeTasks = max(sum.NodePages, l.NodePages), max(sum.NodeTasks, l.NodeTasks)
		sum.Pages += l.Pages
		sum.Catchups += l.Catchups
		sum.PagesServed += l.PagesServed
		sum.PageBytes += l.PageBytes
		sum.CrossingPageBytes += l.CrossingPageBytes
		sum.Registrations += l.Registrations
		r.RegistrationsPeak = max(r.RegistrationsPeak, sum.Registrations)
	}
	for at, work := range report.Backlogs {
		sum := r.bucket(at)
		sum.NodeBacklog = max(sum.NodeBacklog, work)
	}
	r.rounds[report.Node] = append(r.rounds[report.Node], report.Rounds...)
	for ts, pages := range report.Pages {
		r.pages[ts] = append(r.pages[ts], pages...)
	}
	r.Repeats = append(r.Repeats, report.Repeats...)
	r.Congested += report.Congested
	r.RawFailures += report.RawFailures
	r.Add(report.Usage)
	r.LateChanges += report.Late
	for _, e := range report.Events {
		switch e.Kind {
		case link.Rejected:
			r.Rejected++
			r.rejections.add(e, &r.WorstRetries)
		case link.ReadOpened:
			r.reads.add(e, &r.MostReads)
		case link.FeedOpened:
			r.FeedOpenings = append(r.FeedOpenings, control.FeedOpening{Node: int(report.Node), Puller: e.Puller, At: e.At})
		default:
			if shard, ok := shards.ByID(e.Shard); ok {
				r.follow(e, shard)
			}
		}
	}
}

// add enters a request, and replaces most if its requester has now made more.
func (r recent) add(e link.Event, most *control.Retries) {
	who := requester{e.Shard, e.Puller}
	// Reports from different nodes arrive out of order.
	times := r[who]
	at, _ := slices.BinarySearch(times, e.At)
	times = slices.Insert(times, at, e.At)
	old, _ := slices.BinarySearch(times, times[len(times)-1]-control.RetryWindow)
	r[who] = times[old:]
	if count := len(times) - old; count > most.Count {
		*most = control.Retries{Shard: e.Shard, Puller: e.Puller, At: e.At, Count: count}
	}
}

func (r *record) watch(id uint64) *bool {
	if missing := int(id) + 1 - len(r.watched); missing > 0 {
		r.watched = append(r.watched, make([]bool, missing)...)
	}
	return &r.watched[id]
}

// follow opens and closes a shard's wait. The shard may have changed again since the event.
func (r *record) follow(e link.Event, shard topology.Shard) {
	wait, waiting := r.waits[shard.ID]
	if waiting && e.Kind == link.Served && e.At > wait.Since {
		wait.For = workload.Duration(e.At - wait.Since)
		if wait.For > r.LongestWait.For {
			r.LongestWait = wait
		}
		r.waits[shard.ID] = control.Wait{Span: wait.Span, Since: e.At}
	}
	switch {
	case e.Term != shard.Term:
	case e.Kind == link.Served:
		*r.watch(shard.ID) = true
		delete(r.waits, shard.ID)
	case e.Kind == link.Unwatched:
		*r.watch(shard.ID) = waiting
	case !waiting:
		r.waits[shard.ID] = control.Wait{Span: shard.Span, Since: e.At}
	}
}

// reshaped starts the waits of watched shards. A split or merge does not restart one.
func (r *record) reshaped(change *reshape) {
	r.reshapes = append(r.reshapes, change)
	for _, swap := range change.Swaps {
		since, watched := change.At, false
		for _, old := range swap.Old {
			if wait, ok := r.waits[old.ID]; ok {
				since = min(since, wait.Since)
			}
			watched = watched || *r.watch(old.ID)
			delete(r.waits, old.ID)
		}
		for _, shard := range swap.New {
			*r.watch(shard.ID) = watched
			if watched {
				r.waits[shard.ID] = control.Wait{Span: shard.Span, Since: since}
			}
		}
	}
}

func (s *server) summary(rpc.None) (control.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.oracle.now()
	// The latest buckets still lack some nodes.
	complete := s.record.bucket(now - 3*control.Bucket).At
	summary := s.record.Record
	summary.Load = slices.DeleteFunc(slices.Clone(summary.Load), func(l control.Load) bool { return l.At > complete })
	summary.PageClasses, summary.ToPullers = maps.Clone(summary.PageClasses), slices.Clone(summary.ToPullers)
	summary.Nodes = nil
	for _, seconds := range s.record.Nodes {
		summary.Nodes = append(summary.Nodes, slices.Clone(seconds))
	}
	summary.ClientChanges = int64(len(s.commits))
	for _, wait := range s.record.waits {
		wait.For = workload.Duration(max(now, wait.Since) - wait.Since)
		summary.OpenWaits = append(summary.OpenWaits, wait)
	}
	return summary, nil
}

func (s *server) firstPages(ts uint64) ([]control.Page, error) {
	s.mu.Lock()
	pages := s.record.pages[ts]
	s.mu.Unlock()
	return control.Earliest(pages), nil
}

func (s *server) pagesSince(from uint64) (map[uint64][]control.Page, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pages := maps.Clone(s.record.pages)
	maps.DeleteFunc(pages, func(ts uint64, _ []control.Page) bool { return ts < from })
	return pages, nil
}

// spans is sorted and disjoint.
type spans []workload.Span

func (ss spans) overlap(span workload.Span) bool {
	i := sort.Search(len(ss), func(i int) bool { return ss[i].Hi > span.Lo })
	return i < len(ss) && ss[i].Lo < span.Hi
}

// offered replays who led the ranges' shards, and what each of those nodes had last published.
func (s *server) offered(q control.OfferedQuery) ([]uint64, error) {
	s.mu.Lock()
	rounds, reshapes := slices.Clone(s.record.rounds), s.record.reshapes
	s.mu.Unlock()
	var wanted spans
	led := make([]int, len(rounds))
	var last uint64
	for _, r := range q.Ranges {
		wanted = append(wanted, s.workload.Span(r))
		for shard := range s.initial.Over(s.workload.Span(r)) {
			if shard.ID != last {
				led[shard.Leader]++
			}
			last = shard.ID
		}
	}
	count := func(shards []topology.Shard, sign int) {
		for _, shard := range shards {
			if wanted.overlap(shard.Span) {
				led[shard.Leader] += sign
			}
		}
	}
	published := slices.Repeat([]uint64{s.workload.Origin()}, len(rounds))
	lowest := slices.Clone(q.At)
	for i, at := range q.At {
		for ; len(reshapes) > 0 && reshapes[0].At <= at; reshapes = reshapes[1:] {
			for _, swap := range reshapes[0].Swaps {
				count(swap.Old, -1)
				count(swap.New, 1)
			}
		}
		for node := range rounds {
			for ; len(rounds[node]) > 0 && rounds[node][0].At <= at; rounds[node] = rounds[node][1:] {
				published[node] = lowestIn(rounds[node][0], wanted)
			}
			if led[node] > 0 {
				lowest[i] = min(lowest[i], published[node])
			}
		}
	}
	return lowest, nil
}

func lowestIn(round link.Round, wanted spans) uint64 {
	ts := round.TS
	for _, hold := range round.Holds {
		if hold.TS < ts && wanted.overlap(hold.Span) {
			ts = hold.TS
		}
	}
	return ts
}
