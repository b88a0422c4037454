package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// It times a snapshot, and then a backlog that updates each row once, until the watermark has passed it. A bare writer then sends
// the same rows, ready in memory, in bulks of 1,000 on as many connections. Its index has the same mapping, and no versions.
func TestSearchRates(t *testing.T) {
	if *rateRows == 0 {
		t.Skip("it runs only with -rate-rows")
	}
	search, f := startSearch(t), startLab(t, "--set", "store.scan_mib_s_per_slot=1000").addFront(t)
	random := rand.New(rand.NewPCG(*seed, 0))
	var loaded, changed []sysbenchRow
	for i, id := range random.Perm(*rateRows) {
		loaded, changed = append(loaded, newSysbenchRow(i, random)), append(changed, newSysbenchRow(id, random))
	}
	for run := range *rateRuns + 1 { // The first warms the server up.
		c := searchCase{refillCase: refillCase{topics{front: f}, f.createDatabase(t, fmt.Sprint("rates", run))}, search: search}
		c.run(fmt.Sprintf(sysbenchTable, "t"))
		write, pause := replicaRig{front: f}.storeWriter(c.session), (&trial{refillCase: c.refillCase}).pause
		const text = `{"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}`
		search.do("PUT bare", `{"mappings": {"properties": {"id": {"type": "long"}, "k": {"type": "long"}, "c": `+text+`, "pad": `+text+`}}}`)
		measure := func(what string, rows []sysbenchRow, verb, flags string) {
			ts, began := write(rows), time.Now()
			c.ask(verb, flags)
			await(t, "OpenSearch has a watermark", func() bool { return search.watermark(c.database+"-{table}") >= ts })
			took := time.Since(began)
			pause()
			bare := search.timeBulks(t, rows)
			t.Logf("run %d, %s: %.0f rows/s, bare %.0f, %.0f%%", run, what, float64(len(rows))/took.Seconds(), float64(len(rows))/bare.Seconds(), 100*bare.Seconds()/took.Seconds())
		}
		measure("snapshot", loaded, "create", "--table "+c.database+".t"+c.sink(fmt.Sprint("parts=", *rateParts)))
		measure("changes", changed, "resume", "")
		search.do("DELETE bare,"+c.database+"-t", "")
	}
}

func (s *searchServer) timeBulks(t *testing.T, rows []sysbenchRow) time.Duration {
	var bulks []string
	for some := range slices.Chunk(rows, 1000) {
		var bulk strings.Builder
		for _, r := range some {
			fmt.Fprintf(&bulk, "{\"index\":{\"_id\":\"%d\"}}\n{\"id\":%[1]d,\"k\":%d,\"c\":%q,\"pad\":%q}\n", r.id, r.k, r.c, r.pad)
		}
		bulks = append(bulks, bulk.String())
	}
	var sending errgroup.Group
	sending.SetLimit(*rateParts)
	began := time.Now()
	for _, bulk := range bulks {
		sending.Go(func() error {
			answer, err := s.try("POST bare/_bulk?filter_path=errors", bulk)
			if err == nil && string(answer) != `{"errors":false}` {
				err = fmt.Errorf("a bulk gives %s", answer)
			}
			return err
		})
	}
	check(t, sending.Wait())
	s.do("POST bare/_refresh", "")
	return time.Since(began)
}
