package destinations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

const (
	// requestTimeout is short, so that a request which the sink has given up can land after later ones.
	requestTimeout = 2 * time.Second
	// One request in so many meets each kind of trouble.
	troubleOdds = 400
)

// OpenWebhook serves a webhook. Until faults ends it refuses some requests, fails some that it has taken in, and takes some in late.
func OpenWebhook(faults context.Context, random *rand.Rand, note func(kind string, args ...any)) *Destination {
	w := &webhook{Destination: newDestination(), faults: faults, random: random, note: note}
	server := httptest.NewServer(w)
	w.URI, w.stop = fmt.Sprintf("%s/hook?watermarks=true&flush-interval=300ms&timeout=%s", server.URL, requestTimeout), server.Close
	return w.Destination
}

type webhook struct {
	*Destination
	faults   context.Context
	note     func(kind string, args ...any)
	randomMu sync.Mutex
	random   *rand.Rand
}

type trouble string

const (
	refuses      trouble = "webhook refuses"
	failsAfter   trouble = "webhook fails after taking a request in"
	takesItLater trouble = "webhook takes a request in late"
)

// drawTrouble spares the empty request with which a create tries the webhook.
func (w *webhook) drawTrouble(d record.Delivery) trouble {
	if len(d.Rows) == 0 && d.Watermark == 0 && d.Clear == nil {
		return ""
	}
	w.randomMu.Lock()
	defer w.randomMu.Unlock()
	troubles, n := []trouble{refuses, failsAfter, takesItLater}, w.random.IntN(troubleOdds)
	if n >= len(troubles) || w.faults.Err() != nil {
		return ""
	}
	w.note(string(troubles[n]))
	return troubles[n]
}

func (w *webhook) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	text, err := io.ReadAll(request.Body)
	if err != nil {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var body struct {
		notice
		Payload []rawRow
		Length  int
	}
	if err := json.Unmarshal(text, &body); err != nil {
		w.reject(err)
	}
	delivery := body.delivery()
	delivery.RequestID = request.Header.Get("Webhook-Id")
	if body.Length != len(body.Payload) || delivery.RequestID == "" {
		w.reject(fmt.Errorf("request %q has %d rows, and a length of %d", delivery.RequestID, len(body.Payload), body.Length))
	}
	for _, row := range body.Payload {
		delivery.Rows = append(delivery.Rows, row.Row)
	}
	switch w.drawTrouble(delivery) {
	case refuses:
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	case failsAfter:
		response.WriteHeader(http.StatusInternalServerError)
	case takesItLater:
		chance.Sleep(w.faults, 2*requestTimeout)
	}
	w.add(delivery)
}
