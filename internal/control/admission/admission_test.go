package admission

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func key(shard int) string { return fmt.Sprintf("k%08d", shard) }

// count returns the census of shards that are dealt over nodes.
func count(shards, nodes int) Census {
	runs, byNode := make([]Run, shards), map[uint64]uint64{}
	for i := range runs {
		runs[i] = Run{keys.Range{Start: key(i), End: key(i + 1)}, 1}
		byNode[uint64(i%nodes+1)]++
	}
	census := NewCensus(runs)
	census.ByNode = byNode
	return census
}

func TestCensusIsSmallAndClose(t *testing.T) {
	for _, shards := range []int{1, 10, 1000, 450_000} {
		census := count(shards, 10)
		if census.Shards != uint64(shards) || census.ByNode[1] != uint64(shards+9)/10 || len(census.Marks) > maxMarks {
			t.Fatalf("%d shards count as %d, %d on node 1, with %d marks", shards, census.Shards, census.ByNode[1], len(census.Marks))
		}
		from, to := shards/7, shards*2/3
		got := int(census.Count(keys.Set{{Start: key(from), End: key(to)}}))
		if miss := max(got-(to-from), to-from-got); miss > shards/500 {
			t.Errorf("%d of %d shards count as %d", to-from, shards, got)
		}
	}
}

func TestForecast(t *testing.T) {
	larkspur, tiny := count(450_000, 60), count(10, 60)
	behind := func(scans int, census Census) Rivals {
		tickets := make([]Ticket, scans)
		for i := range tickets {
			tickets[i] = Ticket{Name: "older", ID: 1, Shards: larkspur.Shards, Left: larkspur.Shards, Nodes: 60}
		}
		return NewLine(tickets).Rivals(Ticket{Shards: census.Shards, Nodes: len(census.ByNode)})
	}
	for name, test := range map[string]struct {
		scan           Scan
		seconds        int
		paced, refused bool
	}{
		"Larkspur":               {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}}, seconds: 101},
		"nothing measured":       {scan: Scan{Census: larkspur, Spent: time.Hour}},
		"one slow node":          {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081, 2: 0.648}}, seconds: 810, paced: true},
		"96 MiB shards":          {scan: Scan{Census: larkspur, Costs: Costs{1: 4.6}}, seconds: 5750, paced: true},
		"longer than the hold":   {scan: Scan{Census: larkspur, Costs: Costs{1: 70}}, seconds: 87_500, paced: true, refused: true},
		"behind one other":       {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Rivals: behind(1, larkspur)}, seconds: 202},
		"behind five others":     {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Rivals: behind(5, larkspur)}, seconds: 607, paced: true},
		"tiny behind slow scans": {scan: Scan{Census: tiny, Costs: Costs{1: 4.6}, Rivals: behind(5, tiny)}, seconds: 4},
		"nine minutes in":        {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Spent: 9 * time.Minute}, seconds: 101, paced: true},
	} {
		test.scan.Cap, test.scan.Left = 6, float64(test.scan.Census.Shards)
		forecast := test.scan.Forecast()
		err := forecast.Admit(24 * time.Hour)
		if int(forecast.Left.Seconds()) != test.seconds || forecast.Paced != test.paced || (err != nil) != test.refused {
			t.Errorf("%s: %s, paced %t, error %v", name, forecast, forecast.Paced, err)
		}
		if err != nil && !strings.Contains(err.Error(), "limit of 24h") {
			t.Errorf("%s: %v does not name the limit", name, err)
		}
	}
}

func TestOnlyOlderSnapshotsOfLikeSizeGoFirst(t *testing.T) {
	ticket := func(name string, rank, shards uint64) Ticket {
		return Ticket{Name: name, ID: rank, Shards: shards, Left: shards / 2, Nodes: 10}
	}
	first, second := ticket("first", 1, 4000), ticket("second", 2, 5000)
	line := NewLine([]Ticket{second, ticket("small", 3, 20), first})
	if got := line.Rivals(first); got.Ahead != 0 || len(got.Behind) > 0 || !slices.Equal(got.Beside, []float64{1}) {
		t.Errorf("the first has rivals %+v", got)
	}
	if got := line.Rivals(second); got.Ahead != 200 || !slices.Equal(got.Behind, []string{"first"}) {
		t.Errorf("the second has rivals %+v", got)
	}
}

// sized gives each of a census's shards so many rows of a kilobyte.
func sized(census Census, rowsPerShard func(run Run) uint64) Census {
	for _, run := range census.Runs(keys.Set{keys.Everything}) {
		rows := run.Shards * rowsPerShard(run)
		census.Sections = append(census.Sections, Section{Shards: run.Shards, Rows: rows, Bytes: rows << 10})
	}
	return census
}

func TestProgressNeverFallsBackOrEndsEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := rapid.SampledFrom([]int{1, 3, 40, 5000}).Draw(t, "shards")
		census := sized(count(shards, 3), func(Run) uint64 { return rapid.SampledFrom([]uint64{0, 10, 100_000}).Draw(t, "rows") })
		anyKey := func() string {
			return key(rapid.IntRange(0, shards).Draw(t, "shard")) + rapid.SampledFrom([]string{"", "/a", "/b"}).Draw(t, "within")
		}
		var last Progress
		var rows uint64
		for owed, step := (keys.Set{{Start: key(0), End: key(shards)}}), 0; len(owed) > 0 && step < 20; step++ {
			now := census.Progress(owed, rows)
			if now.Share < last.Share-1e-9 || now.RowShare < last.RowShare-1e-9 || now.RowShare >= 1 ||
				now.Share >= 1 || now.ShardsDone < last.ShardsDone || now.ShardsDone >= census.Shards {
				t.Fatalf("with %v owed and %d rows, %+v became %+v", owed, rows, last, now)
			}
			last, rows = now, rows+rapid.Uint64Range(0, 1_000_000).Draw(t, "more rows")
			owed = owed.Subtract(keys.NewSet(keys.Range{Start: anyKey(), End: anyKey()}))
		}
	})
}

func TestProgressFollowsBytes(t *testing.T) {
	oneShard := sized(count(1, 1), func(Run) uint64 { return 96_000 })
	if got := oneShard.Progress(keys.Set{{Start: key(0) + "/x", End: key(1)}}, 24_000); got.Share != 0.25 || got.Left.Rows != 72_000 || got.ShardsDone != 0 {
		t.Errorf("a quarter into one shard, the progress is %+v", got)
	}
	emptyThenFull := sized(count(640, 3), func(run Run) uint64 {
		if run.Start < key(320) {
			return 0
		}
		return 96_000
	})
	if got := emptyThenFull.Progress(keys.Set{{Start: key(320), End: key(640)}}, 0); got.Share > 0.03 || got.ShardsDone != 320 {
		t.Errorf("with only the empty half done, the progress is %+v", got)
	}
}

func TestTheShareOfRowsIsHighWhenOnlyEmptyShardsAreLeft(t *testing.T) {
	census := count(1000, 3)
	census.Sections = []Section{{Shards: 1, Rows: 2000}, {Shards: 999, Rows: 36}}
	if got := census.Progress(keys.Set{{Start: key(1), End: key(1000)}}, 2000); got.Share > 0.01 || got.RowShare != 2000.0/2036 {
		t.Errorf("the progress is %+v", got)
	}
}

func TestRollingIsAdvisedForALongScanEvenBeforeAnyIsMeasured(t *testing.T) {
	for shards, want := range map[int]bool{12: false, 1800: true} {
		census := sized(count(shards, 12), func(Run) uint64 { return 96_000 })
		if advice := (Scan{Census: census, Left: float64(shards), Cap: 6}).RollingAdvice(0); (advice != "") != want {
			t.Errorf("for %d shards the advice is %q", shards, advice)
		}
	}
}
