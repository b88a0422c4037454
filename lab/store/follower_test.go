package store_test

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

type feed = cdcpb.ChangeData_EventFeedV2Client

func (c *cluster) openFeed(ctx context.Context, r *pdpb.Region) (feed, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, "features", "stream-multiplexing")
	return cdcpb.NewChangeDataClient(c.leader(r)).EventFeedV2(ctx, grpc.WaitForReady(false))
}

func (c *cluster) registration(r *pdpb.Region, checkpoint uint64) *cdcpb.ChangeDataRequest {
	return &cdcpb.ChangeDataRequest{
		Header:   &cdcpb.Header{ClusterId: c.header.ClusterId, TicdcVersion: "8.5.0"},
		RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, RequestId: 1, CheckpointTs: checkpoint,
	}
}

type version struct {
	key string
	ts  uint64
}

// follower is the simplest correct client of the feed: a stream for each
// region, each resuming from its own resolved timestamp. It fails the test if
// the store breaks the protocol.
type follower struct {
	*cluster
	group sync.WaitGroup
	stop  func()

	mu       sync.Mutex
	resolved map[*piece]uint64
	changes  map[version]*cdcpb.Event_Row
	kinds    map[cdcpb.Event_LogType]int
	late     []version
	// repeated and inverted count live commits at or below one already seen on their key.
	repeated, inverted int
}

// piece is a range of encoded keys.
type piece struct {
	start, end []byte
	// stalls counts the registrations in a row that fell silent before they had caught up.
	stalls int
}

// follow follows the scenario's whole range from a checkpoint.
func (c *cluster) follow(checkpoint uint64) *follower {
	ctx, cancel := context.WithCancel(c.ctx)
	f := &follower{cluster: c, resolved: map[*piece]uint64{}, changes: map[version]*cdcpb.Event_Row{}, kinds: map[cdcpb.Event_LogType]int{}}
	f.stop = func() { cancel(); f.group.Wait() }
	c.t.Cleanup(f.stop)
	f.spawn(ctx, &piece{start: encode([]byte("a")), end: encode([]byte("z"))}, checkpoint)
	return f
}

func (f *follower) spawn(ctx context.Context, p *piece, checkpoint uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.resolved[p] = checkpoint
	f.group.Go(func() {
		// The cluster's methods panic once the test's context ends.
		defer func() {
			if r := recover(); r != nil && ctx.Err() == nil {
				panic(r)
			}
		}()
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			regions := f.regions(p.start, p.end)
			if len(regions) == 0 || bytes.Compare(regions[0].Region.StartKey, p.start) > 0 {
				continue
			}
			if end := regions[0].Region.EndKey; len(end) > 0 && bytes.Compare(end, p.end) < 0 {
				f.spawn(ctx, &piece{start: end, end: p.end}, checkpoint)
				p.end = end
			}
			checkpoint = f.read(ctx, p, regions[0], checkpoint)
		}
	})
}

// attempt is the state of one registration.
type attempt struct {
	resolved    uint64
	initialized bool
	prewrites   map[version]*cdcpb.Event_Row
	early       []*cdcpb.Event_Row
	newest      map[string]uint64
}

// read returns the checkpoint to resume from, after an error or a silence.
func (f *follower) read(ctx context.Context, p *piece, r *pdpb.Region, checkpoint uint64) uint64 {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// With a fixed patience, a slow machine would start a growing catch-up again and again.
	patience := time.Second << p.stalls
	stale := time.AfterFunc(patience, cancel)
	stream, err := f.openFeed(ctx, r)
	if err != nil {
		return checkpoint
	}
	request := f.registration(r, checkpoint)
	request.StartKey, request.EndKey = p.start, p.end
	_ = stream.Send(request)
	a := &attempt{resolved: checkpoint, prewrites: map[version]*cdcpb.Event_Row{}, newest: map[string]uint64{}}
	for {
		message, err := stream.Recv()
		if err != nil || !f.take(p, a, message) {
			if ctx.Err() != nil && !a.initialized {
				p.stalls++
			}
			return a.resolved
		}
		if message.ResolvedTs != nil {
			p.stalls = 0
			stale.Reset(time.Second)
		}
	}
}

func (f *follower) take(p *piece, a *attempt, message *cdcpb.ChangeDataEvent) (alive bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if message.ResolvedTs != nil {
		if !a.initialized {
			f.t.Error("a resolved timestamp came before INITIALIZED")
		}
		a.resolved = max(a.resolved, message.ResolvedTs.Ts)
		f.resolved[p] = a.resolved
	}
	for _, event := range message.Events {
		if event.GetError() != nil {
			return false
		}
		for _, row := range event.GetEntries().Entries {
			f.kinds[row.Type]++
			f.takeRow(a, row)
		}
	}
	return true
}

func (f *follower) takeRow(a *attempt, row *cdcpb.Event_Row) {
	lock := version{string(row.Key), row.StartTs}
	switch {
	case row.Type == cdcpb.Event_INITIALIZED:
		for _, row := range a.early {
			if prewrite := a.prewrites[version{string(row.Key), row.StartTs}]; prewrite != nil {
				row.Value, row.OldValue = prewrite.Value, prewrite.OldValue
				f.commit(a, row)
			}
		}
		a.initialized = true
	case row.Type == cdcpb.Event_PREWRITE:
		if a.prewrites[lock] == nil {
			a.prewrites[lock] = row
		}
	case row.Type == cdcpb.Event_COMMITTED:
		f.commit(a, row)
	case row.Type == cdcpb.Event_ROLLBACK:
	case a.prewrites[lock] != nil:
		row.Value, row.OldValue = a.prewrites[lock].Value, a.prewrites[lock].OldValue
		f.commit(a, row)
	case a.initialized:
		f.t.Errorf("the commit of %q at %d has no prewrite", row.Key, row.CommitTs)
	default:
		a.early = append(a.early, row)
	}
}

func (f *follower) commit(a *attempt, row *cdcpb.Event_Row) {
	v := version{string(row.Key), row.CommitTs}
	_, seen := f.changes[v]
	switch {
	case !a.initialized || row.CommitTs > a.newest[v.key]:
	case seen:
		f.repeated++
	default:
		f.inverted++
	}
	if !seen && row.CommitTs <= a.resolved {
		f.late = append(f.late, v)
	}
	a.newest[v.key] = max(a.newest[v.key], row.CommitTs)
	f.changes[v] = row
}

func (f *follower) watermark() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	lowest := ^uint64(0)
	for _, ts := range f.resolved {
		lowest = min(lowest, ts)
	}
	return lowest
}

func (f *follower) catchUp() uint64 {
	ts := f.now()
	f.until("the watermark passes the present", func() bool { return f.watermark() >= ts })
	return ts
}

// verify checks that exactly the true changes in (from, now] arrived, each before its resolved timestamp.
func (f *follower) verify(from uint64) {
	to := f.catchUp()
	f.stop()
	maps.DeleteFunc(f.changes, func(v version, _ *cdcpb.Event_Row) bool { return v.ts <= from || v.ts > to })
	for _, v := range f.late {
		if v.ts > from {
			f.t.Errorf("%v came after its resolved timestamp", v)
		}
	}
	expect := func(v version, deletes bool, value, old []byte) {
		row := f.changes[v]
		if row == nil || (row.OpType == cdcpb.Event_Row_DELETE) != deletes || !bytes.Equal(row.Value, value) || !bytes.Equal(row.OldValue, old) {
			f.t.Fatalf("%v arrived as %v", v, row)
		}
		delete(f.changes, v)
	}
	for h := range f.truth.Histories(nil, nil) {
		for n := h.At(from) + 1; n <= h.At(to); n++ {
			v := h.Version(n)
			expect(version{string(h.AppendKey(nil)), v.CommitTS}, v.Delete, v.AppendValue(nil), h.Value(n-1).AppendValue(nil))
		}
	}
	latest := map[string][]byte{}
	for _, c := range must(f.control.Commits(f.ctx, 0)) {
		if c.CommitTS > from && c.CommitTS <= to {
			expect(version{string(c.Key), c.CommitTS}, c.Delete, c.Value, latest[string(c.Key)])
		}
		latest[string(c.Key)] = c.Value
	}
	if len(f.changes) > 0 {
		f.t.Errorf("%d changes were invented", len(f.changes))
	}
}
