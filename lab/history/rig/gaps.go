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

// CountGaps adds up the pullers' fairfeed_log_gaps_total across their restarts, until ctx ends.
func (r *Rig) CountGaps(ctx context.Context) map[string]int {
	total := map[string]int{}
	var mu sync.Mutex
	var scraping sync.WaitGroup
	for i, m := range r.pullers {
		scraping.Go(func() {
			process, last := m.process.Load(), map[string]int{}
			for chance.Sleep(ctx, time.Second) {
				if now := m.process.Load(); now != process {
					process, last = now, map[string]int{}
				}
				for reason, count := range scrapeGaps(ctx, r.Uncut[i]) {
					mu.Lock()
					total[reason] += max(count-last[reason], 0)
					mu.Unlock()
					last[reason] = count
				}
			}
		})
	}
	scraping.Wait()
	return total
}

// scrapeGaps returns nothing of a puller that is down.
func scrapeGaps(ctx context.Context, address string) map[string]int {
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
	gaps := map[string]int{}
	for _, metric := range families["fairfeed_log_gaps_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			gaps[label.GetValue()] = int(metric.GetCounter().GetValue())
		}
	}
	return gaps
}
