package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func key(shard int) string { return fmt.Sprintf("k%08d", shard) }

// count tallies shards dealt over nodes, in runs that each share a shard with the next.
func count(shards, nodes, runs int) Census {
	tallies := make([]Tally, runs)
	for run := range tallies {
		for i := shards * run / runs; i <= min(shards*(run+1)/runs, shards-1); i++ {
			tallies[run].Add(key(i), uint64(i+1), uint64(i%nodes+1))
		}
	}
	return Sum(tallies)
}

func TestCensusIsSmallAndClose(t *testing.T) {
	for _, shards := range []int{1, 10, 1000, 450_000} {
		census := count(shards, 10, 7)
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
	larkspur, tiny := count(450_000, 60, 1), count(10, 60, 1)
	behind := func(scans int) Backlog {
		backlog := Backlog{}
		for range scans {
			backlog.Add(larkspur, larkspur.Shards, 1)
		}
		return backlog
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
		"behind one other":       {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Rivals: behind(1)}, seconds: 202},
		"behind five others":     {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Rivals: behind(5)}, seconds: 607, paced: true},
		"tiny behind slow scans": {scan: Scan{Census: tiny, Costs: Costs{1: 4.6}, Rivals: behind(5)}, seconds: 4},
		"nine minutes in":        {scan: Scan{Census: larkspur, Costs: Costs{1: 0.081}, Spent: 9 * time.Minute}, seconds: 101, paced: true},
	} {
		test.scan.Cap, test.scan.Left = 6, test.scan.Census.Shards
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
