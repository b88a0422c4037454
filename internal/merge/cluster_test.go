package merge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	keyCount = 32
	// writeFor is how long the model store takes writes.
	writeFor = 20 * time.Second
)

var (
	pullerNames    = []string{"a", "b", "c", "d"}
	errUnavailable = status.Error(codes.Unavailable, "the leg broke")
)

func key(i int) string { return fmt.Sprintf("k%02d", i) }

func keyRange(from, to int) keys.Range { return keys.Range{Start: key(from), End: key(to)} }

func now() uint64 { return tso.FromTime(time.Now()) }

// condition is how one puller behaves.
type condition struct {
	down, hung bool
	// cutOff says that it has heard nothing from the store since cutAt.
	cutOff bool
	cutAt  uint64
	// heldBy is the node that it names meanwhile, and cold says that it follows nothing before a leg comes.
	heldBy  uint64
	cold    bool
	lag     time.Duration
	refusal error
	// full has it refuse new legs, once they have waited for fullWait.
	full     bool
	fullWait time.Duration
	// brittle has it answer probes, and fail every leg.
	brittle bool
	// noProxy has it refuse the legs that come only because it is near.
	noProxy bool
	// noCopies has it follow only the slices that it owns.
	noCopies bool
}

// fakeCluster serves legs, as package leg promises to, from a store whose
// every commit is known beforehand. It needs a synctest bubble's clock.
type fakeCluster struct {
	ranges  keys.Set
	startTS uint64
	// commits lists each subscribed key's timestamps above startTS. Every key has a snapshot row.
	commits map[string][]uint64
	// live has its legs say that they are established.
	rolling, live bool
	// zones goes into each layout.
	zones []*pullerv1.Zone
	// A leg breaks at one message in breakEvery, skips one commit in invertEvery, and replays a key after one message in gapEvery; 0 is never.
	breakEvery, invertEvery, gapEvery int

	mu      sync.Mutex
	random  *rand.Rand
	layout  *pullerv1.Layout
	pullers map[string]condition
	// held is the resolved timestamp of the keys that an open transaction holds.
	held keys.Step
	// open counts each puller's legs.
	open map[string]int
	// reads and probes count all calls. The first so many legs are lost: they say nothing more, though their pullers are well.
	reads, probes, lost int
	// joins counts the legs of joined pieces, and blames the probes that have called a puller outrun.
	joins, blames int
	probeRest     time.Duration
	sentBytes     int
	// pause and probeDelay are the least that a message and a probe take.
	pause, probeDelay time.Duration
}

func newFakeCluster(seed uint64) *fakeCluster {
	c := &fakeCluster{
		ranges: keys.Set{keyRange(0, 9), keyRange(11, 12), keyRange(14, keyCount)}, startTS: now(),
		commits: make(map[string][]uint64), random: rand.New(rand.NewPCG(seed, 0)),
		pullers: make(map[string]condition), open: make(map[string]int),
	}
	for _, k := range c.keysIn(keys.Everything) {
		gapMS := 80 << c.roll(6)
		for at := time.Duration(0); at < writeFor; {
			at += time.Duration(1+c.roll(gapMS)) * time.Millisecond
			c.commits[k] = append(c.commits[k], tso.Add(c.startTS, at))
		}
	}
	c.cut(nil, []string{"a", "b"})
	return c
}

func (c *fakeCluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *fakeCluster) roll(n int) (rolled int) {
	c.locked(func() { rolled = c.random.IntN(n) })
	return rolled
}

func (c *fakeCluster) oneIn(n int) bool { return n > 0 && c.roll(n) == 0 }

func (c *fakeCluster) set(puller string, to condition) {
	to.cutAt = now()
	c.locked(func() { c.pullers[puller] = to })
}

func (c *fakeCluster) hold(r keys.Range) {
	c.locked(func() { c.held = keys.Step{Range: r, TS: now()} })
}

func (c *fakeCluster) keysIn(r keys.Range) (found []string) {
	for i := range keyCount {
		if r.Contains(key(i)) && c.ranges.Contains(key(i)) {
			found = append(found, key(i))
		}
	}
	return found
}

// cut publishes a layout whose slices meet at the given keys, with a list of pullers for each.
func (c *fakeCluster) cut(at []int, pullers ...[]string) {
	layout, r := &pullerv1.Layout{Zones: c.zones}, keys.Range{}
	for i, listed := range pullers {
		r = (keys.Range{Start: r.End, End: keys.Infinity})
		if i < len(at) {
			r.End = key(at[i])
		}
		layout.Slices = append(layout.Slices, &fairfeedv1.Slice{Range: r.Proto(), Pullers: listed})
	}
	c.locked(func() { layout.Version, c.layout = c.layout.GetVersion()+1, layout })
}

func (c *fakeCluster) Layout(context.Context, uint64) (layout *pullerv1.Layout, _ error) {
	c.locked(func() { layout = c.layout })
	return layout, nil
}

// view is what a puller knows of a span at one moment.
type view struct {
	received, resolved, layoutVersion uint64
	// frontier is how far each key is resolved.
	frontier keys.Timeline
	unheard  uint32
	state    condition
}

// look waits while the puller hangs.
func (c *fakeCluster) look(ctx context.Context, puller string, span keys.Range) (v view, _ error) {
	for {
		var state condition
		c.locked(func() {
			state, v.layoutVersion = c.pullers[puller], c.layout.Version
			v.state, v.received = state, tso.Add(now(), -state.lag)
			if state.cutOff {
				v.received, v.unheard = state.cutAt, 1
			}
			v.frontier = keys.Timeline{{Range: span, TS: tso.Add(v.received, -300*time.Millisecond)}}
			if held := c.held.Intersect(span); !held.Empty() {
				v.frontier = v.frontier.Earliest(keys.Timeline{{Range: held, TS: c.held.TS}})
			}
			v.resolved = v.frontier.Min(keys.Set{span})
		})
		switch {
		case state.refusal != nil:
			return v, state.refusal
		case state.down || ctx.Err() != nil:
			return v, errUnavailable
		case !state.hung:
			return v, nil
		}
		wait.Sleep(ctx, 100*time.Millisecond)
	}
}

func (c *fakeCluster) Probe(ctx context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	var delay time.Duration
	c.locked(func() { c.probes, delay = c.probes+1, c.probeDelay })
	if delay > 0 {
		wait.Sleep(ctx, delay)
	}
	v, err := c.look(ctx, puller, keys.FromProto(leg.Span))
	if err != nil {
		return nil, err
	}
	if leg.Outrun {
		c.locked(func() { c.blames++ })
	}
	if leg.Near && v.state.noProxy {
		return nil, errUnavailable
	}
	c.locked(func() {
		for _, slice := range c.layout.Slices {
			v.state.cold = v.state.cold || v.state.noCopies && keys.FromProto(slice.Range).Contains(string(leg.Span.Start)) && slice.Pullers[0] != puller
		}
	})
	abreast := !v.state.cold && tso.Add(v.resolved, time.Second) >= leg.ProgressTs
	if v.state.cold {
		v.resolved = 0
	}
	return &pullerv1.ProbeResponse{
		Abreast: abreast, Covers: true, Unheard: v.unheard, HeldBy: v.state.heldBy, LayoutVersion: v.layoutVersion, Full: v.state.full, ResolvedTs: v.resolved,
	}, nil
}

func (c *fakeCluster) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	var state condition
	if c.locked(func() { state = c.pullers[puller] }); state.full {
		wait.Sleep(ctx, state.fullWait)
		return status.Error(codes.Unavailable, "no memory")
	}
	if state.brittle || state.noProxy && request.Leg.Near {
		return errUnavailable
	}
	c.locked(func() { c.open[puller]++ })
	defer c.locked(func() { c.open[puller]-- })
	l := &fakeLeg{fakeCluster: c, ctx: ctx, puller: puller, deliver: deliver, span: keys.FromProto(request.Leg.Span), own: c.ranges.OfLeg(request.Leg)}
	c.locked(func() { c.joins += min(len(request.Leg.Spans), 1) })
	c.locked(func() { l.number, c.reads = c.reads, c.reads+1 })
	l.progress, l.latest = keys.ProgressOf(request.Leg), make(map[string]uint64)
	l.sent = l.progress.Within(l.span)
	l.owed, l.minPageTS = l.pages(keys.SetFromProto(request.Unscanned).Intersect(c.ranges)), request.MinPageTs
	for !request.Rolling && len(l.owed) > 0 {
		l.snapshot(request.Leg.ProgressTs)
	}
	l.send(&pullerv1.ReadResponse{ResolvedTs: l.sent.Min(l.own)})
	if c.oneIn(2) {
		l.history()
	}
	l.tail()
	return l.err
}

// fakeLeg sends nothing more once err is set.
type fakeLeg struct {
	*fakeCluster
	ctx     context.Context
	puller  string
	number  int
	span    keys.Range
	own     keys.Set
	deliver func(*pullerv1.ReadResponse) error
	// sent is how far each key's changes have gone, and progress how far the stream has been told that they have.
	sent     keys.Timeline
	progress keys.Progress
	view     view
	err      error
	// owed is the pages of its snapshot, of which none may be read below minPageTS.
	owed      []keys.Range
	minPageTS uint64
	// latest is each key's last change that has gone. Unlike sent, and like a real leg's overlay, it outlasts a replay.
	latest map[string]uint64
}

func (l *fakeLeg) send(message *pullerv1.ReadResponse) {
	if l.err != nil {
		return
	}
	pause := l.pause + time.Duration(10+l.roll(100))*time.Millisecond
	l.locked(func() {
		if l.number < l.lost {
			pause = 2 * forever
		}
		message.ProbeRestMs = uint32(l.probeRest.Milliseconds())
	})
	wait.Sleep(l.ctx, pause)
	l.view, l.err = l.look(l.ctx, l.puller, l.span)
	if l.err == nil && l.oneIn(l.breakEvery) {
		l.err = errUnavailable
	}
	message.Established = l.live && len(l.owed) == 0
	message.LayoutVersion, message.LostNodes = l.view.layoutVersion, uint32(min(l.view.state.heldBy, 1))
	if l.err == nil {
		l.progress = l.progress.After(message)
		l.locked(func() { l.sentBytes += len(message.Changes) })
		l.err = l.deliver(message)
	}
}

func (l *fakeLeg) ownKeys() []string {
	return slices.DeleteFunc(l.keysIn(l.span), func(k string) bool { return !l.own.Contains(k) })
}

// pages cuts set into a range for each key, in random order.
func (l *fakeLeg) pages(set keys.Set) (pages []keys.Range) {
	for i := range keyCount {
		pages = append(pages, set.Clip(keyRange(i, i+1))...)
	}
	l.locked(func() { l.random.Shuffle(len(pages), func(i, j int) { pages[i], pages[j] = pages[j], pages[i] }) })
	return pages
}

// snapshot sends a few pages as of ts, less the rows that it has sent a later change of.
func (l *fakeLeg) snapshot(ts uint64) {
	n := min(1+l.roll(3), len(l.owed))
	message := &pullerv1.ReadResponse{Snapshot: true}
	for _, page := range l.owed[:n] {
		done := &pullerv1.Progress{Range: page.Proto(), Ts: ts}
		commits := l.commits[page.Start]
		if sent, _ := slices.BinarySearch(commits, max(l.sent.At([]byte(page.Start)), l.latest[page.Start])+1); sent > 0 && commits[sent-1] > ts {
			done.Ts = commits[sent-1]
		} else {
			message.Changes = change.Append(message.Changes, &change.Change{Key: []byte(page.Start), CommitTS: ts, Op: fairfeedv1.Change_SNAPSHOT})
		}
		message.Pages = append(message.Pages, done)
	}
	l.send(message)
	l.owed = l.owed[n:]
	if len(l.owed) == 0 {
		l.send(&pullerv1.ReadResponse{Snapshot: true, Pages: []*pullerv1.Progress{{Range: l.span.Proto(), Ts: ts}}})
	}
}

// history reads half of the keys from the store. Some pages bring their progress in a second message.
func (l *fakeLeg) history() {
	pages, upTo := l.pages(l.own), l.view.resolved
	for _, page := range pages[:len(pages)/2] {
		message := &pullerv1.ReadResponse{Changes: encode(nil, page.Start, l.take(page.Start, upTo))}
		if l.oneIn(3) {
			l.send(message)
			message = new(pullerv1.ReadResponse)
		}
		message.Pages = []*pullerv1.Progress{{Range: page.Proto(), Ts: upTo}}
		l.send(message)
	}
}

// tail may skip a commit. As a leg does at a gap, it then announces a replay of that key, and sends its changes again.
func (l *fakeLeg) tail() {
	for l.err == nil {
		message, skipped := &pullerv1.ReadResponse{ResolvedTs: l.view.resolved}, ""
		for _, k := range l.ownKeys() {
			commits := l.take(k, l.view.received)
			if len(commits) > 0 && skipped == "" && l.oneIn(l.invertEvery) {
				skipped, commits, message.ResolvedTs = k, commits[1:], 0
			}
			message.Changes = encode(message.Changes, k, commits)
		}
		if skipped == "" && len(l.view.frontier) > 1 && l.oneIn(4) {
			message.Ahead = l.view.frontier.Proto()
		}
		l.send(message)
		if skipped == "" && l.oneIn(l.gapEvery) {
			own := l.ownKeys()
			skipped = own[l.roll(len(own))]
		}
		if skipped != "" {
			l.replay(keys.Range{Start: skipped, End: keys.Next(skipped)})
		} else if len(l.owed) > 0 && message.ResolvedTs >= l.minPageTS {
			l.snapshot(l.progress.TS)
		}
	}
}

func (l *fakeLeg) replay(key keys.Range) {
	l.send(&pullerv1.ReadResponse{Replays: keys.Set{key}.Proto()})
	l.sent = l.sent.Earliest(l.progress.Within(key))
	l.send(&pullerv1.ReadResponse{Changes: encode(nil, key.Start, l.take(key.Start, l.view.received))})
}

// take returns k's unsent commits up to ts, and counts them as sent.
func (l *fakeLeg) take(k string, ts uint64) []uint64 {
	from, _ := slices.BinarySearch(l.commits[k], l.sent.At([]byte(k))+1)
	to, _ := slices.BinarySearch(l.commits[k], ts+1)
	if from >= to {
		return nil
	}
	l.sent.Raise(keys.Range{Start: k, End: keys.Next(k)}, ts)
	l.latest[k] = max(l.latest[k], l.commits[k][to-1])
	return l.commits[k][from:to]
}

func encode(dst []byte, k string, commits []uint64) []byte {
	for _, ts := range commits {
		dst = change.Append(dst, &change.Change{Key: []byte(k), CommitTS: ts, Op: fairfeedv1.Change_PUT})
	}
	return dst
}

// misbehave recuts, holds shards and breaks pullers for as long as the store takes writes, and then heals all.
func (c *fakeCluster) misbehave(ctx context.Context) {
	conditions := []condition{{}, {}, {}, {down: true}, {hung: true}, {lag: 200 * time.Millisecond}, {lag: 2 * time.Second}, {cutOff: true}}
	for now() < tso.Add(c.startTS, writeFor) && wait.Sleep(ctx, time.Duration(1+c.roll(600))*time.Millisecond) {
		switch c.roll(6) {
		case 0:
			from := c.roll(keyCount)
			c.hold(keyRange(from, from+c.roll(4)))
		case 1, 2:
			c.cutAnywhere()
		default:
			c.set(pullerNames[c.roll(len(pullerNames))], conditions[c.roll(len(conditions))])
		}
	}
	c.locked(func() { c.pullers, c.held = make(map[string]condition), keys.Step{} })
}

// cutAnywhere draws from few boundaries, so that some slices survive.
func (c *fakeCluster) cutAnywhere() {
	at := slices.DeleteFunc([]int{3, 9, 10, 13, 20, 21, 27}, func(int) bool { return c.oneIn(2) })
	pullers := make([][]string, len(at)+1)
	for i := range pullers {
		owner := c.roll(len(pullerNames))
		pullers[i] = slices.Concat(pullerNames, pullerNames)[owner : owner+1+c.roll(2)]
	}
	c.cut(at, pullers...)
}
