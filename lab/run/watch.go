package run

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/report"
)

// clusterWatch is what the placement role samples during the timeline.
type clusterWatch struct {
	queues        []report.Series
	outages       []judge.Window
	bareReaderCPU [][2]float64
}

func (w *clusterWatch) run(ctx context.Context, r *placementRole) {
	addresses, err := r.pullerAddresses(ctx)
	if err != nil {
		return
	}
	api, err := client.New(client.Config{Addrs: addresses})
	if err != nil {
		r.abort(err)
		return
	}
	defer func() { _ = api.Close() }()
	var sampling sync.WaitGroup
	sampling.Go(func() { clock.Every(ctx, time.Second, func() { w.sampleQueues(ctx, r.machine, api) }) })
	if r.bareReader != nil {
		sampling.Go(func() {
			clock.Every(ctx, usageGap, func() {
				w.bareReaderCPU = append(w.bareReaderCPU, [2]float64{r.now(), r.bareReader.usage().CPU.Seconds()})
			})
		})
	}
	// On one machine, nothing but the timeline can take a puller away.
	outages := make([][]judge.Window, r.scenario.Pullers.Count)
	for i := 0; i < len(outages) && r.Role != ""; i++ {
		sampling.Go(func() { outages[i] = r.watchOutages(ctx, addresses[i]) })
	}
	sampling.Wait()
	w.outages = slices.Concat(outages...)
}

func (w *clusterWatch) sampleQueues(ctx context.Context, m *machine, api *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	at := m.now()
	status, _ := api.GetClusterStatus(ctx, &fairfeedv1.GetClusterStatusRequest{}) // a failure leaves a hole in the plot
	for _, queue := range status.GetQueues() {
		i := slices.IndexFunc(w.queues, func(s report.Series) bool { return s.Name == queue.Class })
		if i < 0 {
			i, w.queues = len(w.queues), append(w.queues, report.Series{Name: queue.Class})
		}
		w.queues[i].Points = append(w.queues[i].Points, [2]float64{at, float64(queue.Queued)})
	}
}

func (m *machine) watchOutages(ctx context.Context, address string) []judge.Window {
	log := outageLog{end: float64(m.scenario.Duration)}
	clock.Every(ctx, usageGap, func() {
		if _, err := fetch(ctx, address, "/healthz"); ctx.Err() == nil {
			log.note(m.now(), err == nil)
		}
	})
	return log.outages
}

// outageLog holds the periods, from one answer to the next, in which a puller failed to answer.
type outageLog struct {
	outages []judge.Window
	// None begins after end, since a machine stops its puller once the consumers have drained.
	end, lastProbe float64
	down           bool
}

func (l *outageLog) note(at float64, answered bool) {
	if l.down {
		l.outages[len(l.outages)-1][1], l.down = at, !answered
	} else if !answered && at < l.end {
		l.outages, l.down = append(l.outages, judge.Window{l.lastProbe, at}), true
	}
	l.lastProbe = at
}

const probeTimeout = 2 * time.Second

// probes never go through a proxy that the environment names.
var probes = &http.Client{Transport: &http.Transport{}, Timeout: probeTimeout}

// fetch returns one of a puller's pages.
func fetch(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := probes.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: %s: %s", address, path, response.Status, body)
	}
	return body, err
}
