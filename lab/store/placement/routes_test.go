package placement

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
)

// open returns placement's state, with no sockets and no nodes.
func open(t testing.TB, dir string, shards int) *pd {
	sc := &scenario.Scenario{Store: scenario.Store{Nodes: 5, Shards: shards, Data: []scenario.Data{{Range: scenario.Range{0, float64(shards)}, RowsPerShard: 100}}}}
	sc.Store.Version = "8.5.0"
	s := &server{scenario: sc, config: &sc.Store, oracle: newOracle(0), fail: func(err error) { t.Error(err) }}
	if err := s.recover(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.journal.close)
	return &pd{server: s}
}

func (p *pd) request() *pdpb.RequestHeader { return &pdpb.RequestHeader{ClusterId: p.clusterID()} }

func TestScanEncodesWhatGeneratedCodeWould(t *testing.T) {
	p := open(t, t.TempDir(), 9)
	sent, _ := p.ScanRegions(t.Context(), &pdpb.ScanRegionsRequest{Header: p.request()})
	data, _ := sent.Marshal()
	var got pdpb.ScanRegionsResponse
	if err := got.Unmarshal(data); err != nil {
		t.Fatal(err)
	}
	want := pdpb.ScanRegionsResponse{Header: p.header()}
	for i := range p.shards.Len() {
		one := p.describe(p.shards.Rank(i), true)
		want.RegionMetas, want.Leaders = append(want.RegionMetas, one.Region), append(want.Leaders, one.Leader)
		want.Regions = append(want.Regions, &pdpb.Region{Region: one.Region, Leader: one.Leader})
	}
	if got.String() != want.String() {
		t.Errorf("got %v\nwant %v", &got, &want)
	}
}

func TestHalfHeardSplitLeavesAHole(t *testing.T) {
	p := open(t, t.TempDir(), 3)
	parent := p.shards.Rank(1)
	left, right := parent, parent
	left.ID, left.Span.Hi, left.Term, right.Span.Lo, right.Term = 99_999, 150, 1, 150, 1
	whole := func() bool {
		reply, _ := p.BatchScanRegions(t.Context(), &pdpb.BatchScanRegionsRequest{Header: p.request(), Ranges: []*pdpb.KeyRange{{}}, ContainAllKeyRange: true})
		return reply.Header.Error == nil
	}
	p.routes.table.Put(right)
	if _, found := p.routes.table.At(120); found || whole() {
		t.Error("the left part has a route before it was heard of")
	}
	p.routes.table.Put(left)
	p.routes.table.Put(parent)
	if got, _ := p.byID(left.ID); got != left || !whole() {
		t.Errorf("after a late report of the parent, the left part is %+v", got)
	}
}

func TestTornJournalKeepsWhatWasWhole(t *testing.T) {
	dir := t.TempDir()
	p := open(t, dir, 4)
	p.splitLocked([]topology.Shard{p.shards.Rank(0)}, 3)
	p.splitLocked([]topology.Shard{p.shards.Rank(5)}, 2)
	path := filepath.Join(dir, fmt.Sprintf(segmentName, 0))
	info, err := os.Stat(path)
	if err == nil {
		err = os.Truncate(path, info.Size()-3)
	}
	if err != nil {
		t.Fatal(err)
	}
	again := open(t, dir, 4)
	if again.clusterID() != p.clusterID() || again.shards.Len() != 6 || again.shards.Rank(1) != p.shards.Rank(1) {
		t.Errorf("the store came back with %d shards", again.shards.Len())
	}
}

func TestMergedVersionIsAboveItsParts(t *testing.T) {
	p := open(t, t.TempDir(), 2)
	p.splitLocked([]topology.Shard{p.shards.Rank(0)}, 4)
	parts := []topology.Shard{p.shards.Rank(3), p.shards.Rank(4)}
	p.mergeLocked([][]topology.Shard{parts})
	merged := p.shards.Rank(3)
	if parts[0].Version != 4 || slices.ContainsFunc(parts, func(s topology.Shard) bool { return s.Version >= merged.Version }) {
		t.Errorf("%+v became %+v", parts, merged)
	}
}

// BenchmarkScanRegions lists 500,000 regions in one reply.
func BenchmarkScanRegions(b *testing.B) {
	p := open(b, b.TempDir(), 500_000)
	for b.Loop() {
		reply, _ := p.BatchScanRegions(b.Context(), &pdpb.BatchScanRegionsRequest{Header: p.request(), Ranges: []*pdpb.KeyRange{{}}})
		if data, err := reply.Marshal(); err != nil || len(data) < 500_000 {
			b.Fatal(err)
		}
	}
}
