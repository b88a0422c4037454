package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const transcribed = `
seed: 5
duration_s: 30
store:
  nodes: 1
  shards: 200
  data:
    - {range: [0, 1], rows_per_shard: 0}
    - {range: [1, 3], rows_per_shard: 3000, value_bytes: [[100, 0.8], [601, 0.2]]}
    - {range: [3, 200], rows_per_shard: 60, value_bytes: [[3, 0.1], [100, 0.8], [601, 0.1]]}
writes:
  - {id: shop, range: [1, 190], changes_per_s: 5000, zipf_s: 0.9, delete_share: 0.03, txn_ms: 20, rollback_share: 0.02}
timeline:
  - {at_s: 6, do: set_write_rate, stream: shop, changes_per_s: 10, for_s: 16}
  - {at_s: 1, do: transaction, range: [20, 40], rows: 50, open_s: 2, outcome: commit}
`

// The transcripts hold every byte that a node sends, and when, on a fake clock. Work on its speed must not change them.
func TestANodeSendsTheSameBytesAtTheSameTimes(t *testing.T) {
	for name, c := range map[string]struct{ sets, want []string }{
		"raw keys": {nil, []string{
			"3375 messages, 31488243 bytes, 688d9428ca88df9f", "2976 messages, 14145699 bytes, 04bc55eba2b0c8c4", "60 messages, 1311814 bytes, b7173f5f7d0a0a95",
		}},
		"quirks": {[]string{"store.late_first_listing=true", "store.r_keys=[100, 110]", "store.resolved_interval_ms=1000"}, []string{
			"2849 messages, 30820775 bytes, c81bf5b46bced140", "2577 messages, 13467391 bytes, 72c1f9cc05430445", "60 messages, 1311814 bytes, 44a9a9666fdcc68b",
		}},
		"tables": {[]string{"tables=[{name: shop.items, range: [1, 200]}]", "timeline.1={at_s: 2, do: add_column, table: shop.items}"}, []string{
			"3352 messages, 34088331 bytes, a6c9232ebc0e152c", "2962 messages, 15544346 bytes, 59449df72a6eb2a2", "60 messages, 1402906 bytes, 200132f70e7d395b",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := scenario.Parse([]byte(transcribed), c.sets...)
			expectNil(t, err)
			synctest.Test(t, func(t *testing.T) {
				if got := transcribe(t, s); !slices.Equal(got, c.want) {
					t.Errorf("got %#v, want %q", got, c.want)
				}
			})
		})
	}
}

func TestAHandOffEndsWhileTheStoresClockStands(t *testing.T) {
	s, err := scenario.Parse([]byte(transcribed))
	expectNil(t, err)
	synctest.Test(t, func(t *testing.T) {
		n, standing := newNode(s, 0), workload.TS(time.Now())
		expectNil(t, n.recorder.open(t.TempDir(), func(err error) { t.Error(err) }))
		defer n.recorder.kept.close()
		shards := slices.Collect(topology.NewTable(&s.Store, n.layout).Over(workload.Span{Hi: n.layout.End()}))
		u := &uplink{node: n, answered: make(chan struct{}, 1)}
		leadsAfter := func(update link.Update) bool {
			u.beat(false, false)
			update.Tick = &link.Tick{TS: standing}
			expectNil(t, u.apply(&update))
			<-u.answered
			_, refusal := n.leadLocked(shards[0].ID, uint64(shards[0].Version))
			return refusal == nil
		}
		leadsAfter(link.Update{Origin: standing})
		shards[0].ReadyAt = standing + workload.Second
		early := leadsAfter(link.Update{Grants: shards[:1]})
		time.Sleep(2 * time.Second)
		if late := leadsAfter(link.Update{}); early || !late {
			t.Errorf("it leads during the hand-off: %t, and afterwards: %t", early, late)
		}
	})
}

func expectNil(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

// transcript is the client's side of a feed, or of pages.
type transcript struct {
	grpc.ServerStream
	ctx             context.Context
	requests        chan *cdcpb.ChangeDataRequest
	digest          hash.Hash
	messages, bytes int
}

func (tr *transcript) Context() context.Context { return tr.ctx }

func (tr *transcript) RecvMsg(m any) error {
	select {
	case <-tr.ctx.Done():
		return tr.ctx.Err()
	case r := <-tr.requests:
		*m.(*cdcpb.ChangeDataRequest) = *r
		return nil
	}
}

func (tr *transcript) SendMsg(m any) error {
	message := m.(mem.Buffer)
	defer message.Free()
	tr.messages, tr.bytes = tr.messages+1, tr.bytes+message.Len()
	_, err := fmt.Fprintf(tr.digest, "%d %d %s", time.Now().UnixNano(), message.Len(), message.ReadOnlyData())
	return err
}

// transcribe plays placement, two feeds and a scan. Their odd pauses keep any two events from sharing a moment.
func transcribe(t *testing.T, s *scenario.Scenario) (summaries []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 33*time.Second+1)
	defer cancel()
	n := newNode(s, 0)
	expectNil(t, n.recorder.open(t.TempDir(), func(err error) { t.Error(err) }))
	defer n.recorder.kept.close()
	shards := slices.Collect(topology.NewTable(&s.Store, n.layout).Over(workload.Span{Hi: n.layout.End()}))
	u, origin := &uplink{node: n, answered: make(chan struct{}, 1)}, workload.TS(time.Now())
	tell := func(publishes bool, update link.Update) {
		u.beat(true, publishes)
		update.Tick = &link.Tick{TS: workload.TS(time.Now())}
		expectNil(t, u.apply(&update))
		<-u.answered
	}
	tell(false, link.Update{Origin: origin, Grants: shards})

	var running sync.WaitGroup
	running.Go(func() { _ = n.keepTime(ctx) })
	var transcripts [3]transcript
	for i := range transcripts {
		transcripts[i] = transcript{ctx: ctx, requests: make(chan *cdcpb.ChangeDataRequest), digest: sha256.New()}
	}
	for i := range 2 {
		running.Go(func() { _ = n.serve(&transcripts[i], i == 0) })
		running.Go(func() {
			// The second pass finds duplicates, and the shards that have failed meanwhile.
			for _, pause := range []time.Duration{490_000_011, 5_000_000_011} {
				time.Sleep(pause)
				for _, shard := range slices.Backward(shards[i*50:]) {
					time.Sleep(100_003 + time.Duration(i)*30_010)
					transcripts[i].requests <- registrationOf(n.layout, shard, origin)
				}
			}
		})
	}
	running.Go(func() {
		for _, shard := range shards[:60] {
			time.Sleep(17 * time.Nanosecond)
			region, peer := shard.Describe(n.layout)
			c := &kvrpcpb.Context{RegionId: shard.ID, RegionEpoch: region.RegionEpoch, Peer: peer}
			start, _ := n.layout.Bounds(shard.Span)
			request := &kvrpcpb.ScanRequest{Context: c, StartKey: start, Limit: 2000, KeyOnly: shard.ID%7 == 0, Version: workload.TS(time.Now().Add(-101 * time.Millisecond))}
			reply, err := (&kv{node: n}).KvScan(ctx, request)
			expectNil(t, err)
			page, err := reply.Marshal()
			expectNil(t, err)
			expectNil(t, transcripts[2].SendMsg(mem.SliceBuffer(page)))
		}
	})
	for beat := 1; sleep(ctx, link.MaxBeatGap+1009); beat++ {
		var update link.Update
		switch beat {
		case 10:
			update.Zero = origin + 2*workload.Second
		case 40:
			for _, shard := range shards[120:140] {
				update.Drops = append(update.Drops, link.Drop{ID: shard.ID, Cause: scenario.Move})
			}
		case 45:
			update.Grants = shards[120:135]
		}
		tell(beat%int(s.Store.ResolvedInterval.Duration()/link.MaxBeatGap) == 0, update)
	}
	running.Wait()
	synctest.Wait()
	for _, tr := range transcripts {
		summaries = append(summaries, fmt.Sprintf("%d messages, %d bytes, %.8x", tr.messages, tr.bytes, tr.digest.Sum(nil)))
	}
	return summaries
}

// registrationOf asks for only half of every fifth shard.
func registrationOf(l *workload.Layout, shard topology.Shard, origin uint64) *cdcpb.ChangeDataRequest {
	if shard.ID%5 == 1 {
		shard.Span.Hi = (shard.Span.Lo + shard.Span.Hi) / 2
	}
	region, _ := shard.Describe(l)
	return &cdcpb.ChangeDataRequest{
		Header:   &cdcpb.Header{ClusterId: link.ClusterID(origin), TicdcVersion: "8.5.0"},
		RegionId: shard.ID, RegionEpoch: region.RegionEpoch, StartKey: region.StartKey, EndKey: region.EndKey, RequestId: 1, CheckpointTs: origin,
	}
}
