package main

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/consumer"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// stretch is the changes between two watermarks, and the second of those.
type stretch struct {
	before    uint64
	changes   []*fairfeedv1.Change
	watermark *fairfeedv1.Checkpoint
	// late changes are sent after the watermark.
	late []*fairfeedv1.Change
	// rows holds the snapshot rows of earlier stretches.
	rows map[string]*fairfeedv1.Change
}

// plant damages a stretch, or returns false if it has no place for the fault.
type plant func(*stretch) bool

// tamperer is a proxy in front of a puller that plants one fault.
type tamperer struct {
	fairfeedv1.UnimplementedFairfeedServer
	puller fairfeedv1.FairfeedClient
	plant  plant
	// rolling also makes the snapshot seem unfinished until the fault is planted.
	rolling bool
	// plantedAt is the true watermark of the damaged stretch.
	plantedAt atomic.Uint64
}

func (p *tamperer) Subscribe(request *fairfeedv1.SubscribeRequest, out fairfeedv1.Fairfeed_SubscribeServer) error {
	in, err := p.puller.Subscribe(out.Context(), request)
	for s := (stretch{rows: map[string]*fairfeedv1.Change{}}); err == nil; {
		var response *fairfeedv1.SubscribeResponse
		if response, err = in.Recv(); err != nil {
			break
		}
		if response.GetChanges() != nil {
			s.changes = append(s.changes, response.GetChanges().Changes...)
			continue
		}
		if p.rolling && response.GetSnapshotFinished() != nil {
			continue
		}
		s.watermark = response.GetCheckpoint()
		watermark := s.watermark.GetWatermark()
		if watermark != 0 && s.before != 0 && len(s.changes) > 0 && p.plantedAt.Load() == 0 && p.plant(&s) {
			p.plantedAt.Store(watermark)
		}
		if p.rolling && watermark != 0 && p.plantedAt.Load() == 0 {
			s.watermark.Watermark = 0
		}
		for _, c := range s.changes {
			if c.Op == fairfeedv1.Change_SNAPSHOT {
				s.rows[string(c.Key)] = c
			}
		}
		for _, r := range []*fairfeedv1.SubscribeResponse{rowsEvent(s.changes), response, rowsEvent(s.late)} {
			err = out.Send(r)
		}
		s = stretch{before: max(s.before, watermark), rows: s.rows}
	}
	return err
}

func rowsEvent(changes []*fairfeedv1.Change) *fairfeedv1.SubscribeResponse {
	return &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: &fairfeedv1.Changes{Changes: changes}}}
}

var plants = []struct {
	name, want string
	plant      plant
}{
	{"nothing", "", func(*stretch) bool { return true }},
	{"drop", "missing at the watermark", func(s *stretch) bool { s.changes = s.changes[1:]; return true }},
	{"reorder", "out of order", func(s *stretch) bool {
		next := 1 + slices.IndexFunc(s.changes[1:], func(c *fairfeedv1.Change) bool { return bytes.Equal(c.Key, s.changes[0].Key) })
		s.changes[0], s.changes[next] = s.changes[next], s.changes[0]
		return next > 0
	}},
	{"corrupt", "not the true value", func(s *stretch) bool {
		if len(s.changes[0].Value) > 0 {
			s.changes[0].Value[0] ^= 1
		}
		return len(s.changes[0].Value) > 0
	}},
	{"invent", "no such change", func(s *stretch) bool {
		extra := proto.CloneOf(s.changes[0])
		extra.CommitTs++
		s.changes = append(s.changes, extra)
		return true
	}},
	{"early-watermark", "first came after the watermark", func(s *stretch) bool {
		last := len(s.changes) - 1
		s.watermark.Watermark = max(s.watermark.Watermark, s.changes[last].CommitTs)
		s.changes, s.late = s.changes[:last], s.changes[last:]
		return true
	}},
	{"backward-watermark", "the watermark went back", func(s *stretch) bool { s.watermark.Watermark = s.before - 1; return true }},
	{"rolling-nothing", "", func(*stretch) bool { return true }},
	{"rolling-deleted-row", "missing at the watermark", func(s *stretch) bool {
		before := len(s.changes)
		s.changes = slices.DeleteFunc(s.changes, func(c *fairfeedv1.Change) bool {
			return c.Op == fairfeedv1.Change_DELETE && s.rows[string(c.Key)] != nil
		})
		return len(s.changes) < before
	}},
	{"rolling-stale-row", "a snapshot row after a newer change", func(s *stretch) bool {
		for _, c := range s.changes {
			row := s.rows[string(c.Key)]
			if row != nil {
				s.changes = append(s.changes, row)
				return true
			}
		}
		return false
	}},
}

func TestEachPlantedFaultIsCaught(t *testing.T) {
	const path = "testdata/tiny.yaml"
	// Changes may stand in for all the busy keys' rolling rows, and the faults that need a row then fall on the quiet keys.
	sets := []string{"subscriptions=[]", "timeline=[]", `writes=[
		{id: busy, range: [0, 4], changes_per_s: 500, zipf_s: 0.9, delete_share: 0.1},
		{id: quiet, range: [4, 40], changes_per_s: 5, delete_share: 0.3}]`}
	_, pd, address := up(t, path, "--set", sets[0], "--set", sets[1], "--set", sets[2])
	store := must(control.Dial(pd))
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer func() { _, _ = store.Close(), conn.Close() }()
	// Under up, writes never end, just as they do not for a workload that has no time 0.
	truth := workload.New(must(scenario.Load(path, append(sets, "pass=[]")...)), must(store.Status(t.Context())).Origin)

	var cases sync.WaitGroup
	for _, c := range plants {
		cases.Go(func() {
			got := readThrough(t, &tamperer{puller: fairfeedv1.NewFairfeedClient(conn), plant: c.plant, rolling: strings.HasPrefix(c.name, "rolling")}, truth, c.name)
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("%s: the checker said %q, want %q", c.name, got, c.want)
			}
		})
	}
	cases.Wait()
}

// readThrough consumes a new subscription until a second past the fault, and returns the violations.
func readThrough(t *testing.T, proxy *tamperer, truth *workload.Workload, name string) string {
	ranges := []*fairfeedv1.KeyRange{{Start: truth.KeyAt(0), End: truth.KeyAt(40)}}
	spec := &fairfeedv1.SubscriptionSpec{Name: name, Ranges: ranges}
	if proxy.rolling {
		spec.Start = fairfeedv1.SubscriptionSpec_ROLLING
	}
	created := must(proxy.puller.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
	server, listener := grpc.NewServer(), must(net.Listen("tcp", "127.0.0.1:0"))
	fairfeedv1.RegisterFairfeedServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	checker := check.New(check.Config{Workload: truth, Keys: check.Keys{Ranges: ranges}, StartTS: created.StartTs, Snapshot: true, Rolling: proxy.rolling, FirstReceipt: func(uint64, uint64) {}})
	reader := consumer.New(consumer.Config{Pullers: []string{listener.Addr().String()}, Name: name, Gateway: true, Checker: checker, Clock: clock.Local()})
	reader.Start(t.Context())
	_ = clock.Until(t.Context(), func() bool {
		at, progress := proxy.plantedAt.Load(), reader.Progress()
		return progress.Err != nil || at != 0 && progress.Watermark > at+workload.Second
	})
	reader.Kill()
	if err := reader.Progress().Err; err != nil {
		return err.Error()
	}
	checker.Finish(check.NewRecord(truth, nil))
	return strings.Join(checker.Examples, "; ")
}
