package rig

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/fairfeed/fairfeed/lab/history/chance"
)

// Series is a counter, and the value of its label if it has one.
type Series struct{ Name, Label string }

// Count adds up some of the pullers' counters across their restarts, until ctx ends.
func (r *Rig) Count(ctx context.Context, names ...string) map[Series]int {
	total := map[Series]int{}
	var mu sync.Mutex
	var scraping sync.WaitGroup
	for i, m := range r.pullers {
		scraping.Go(func() {
			process, last := m.process.Load(), map[Series]int{}
			for chance.Sleep(ctx, time.Second) {
				if now := m.process.Load(); now != process {
					process, last = now, map[Series]int{}
				}
				for series, count := range scrape(ctx, r.Uncut[i], names) {
					mu.Lock()
					total[series] += max(count-last[series], 0)
					mu.Unlock()
					last[series] = count
				}
			}
		})
	}
	scraping.Wait()
	return total
}

// scrape returns nothing of a puller that is down.
func scrape(ctx context.Context, address string, names []string) map[Series]int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	counts := map[Series]int{}
	for _, name := range names {
		for _, metric := range families[name].GetMetric() {
			series := Series{Name: name}
			for _, label := range metric.GetLabel() {
				series.Label = label.GetValue()
			}
			counts[series] = int(metric.GetCounter().GetValue())
		}
	}
	return counts
}
