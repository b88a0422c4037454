package sinks

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

var signingSecret = "whsec_" + base64.StdEncoding.EncodeToString([]byte("thirty-two bytes that sign hooks"))

// receiver keeps the requests whose signatures the Standard Webhooks library accepts.
type receiver struct {
	rig      *rig
	address  string
	verifier *standardwebhooks.Webhook
	failing  atomic.Bool
	requests atomic.Int64
	begun    atomic.Int64
	// flaky makes it take some requests, and answer that it has not.
	flaky atomic.Bool
	// hangUp makes it close the connection of the next request.
	hangUp atomic.Bool
	// unordered lets requests be read in parallel, with none dropped.
	unordered bool
	// delayed holds up the next request that has some text.
	delayed atomic.Pointer[delay]

	mu     sync.Mutex
	byPath map[string][]request
}

type delay struct {
	text           string
	began, release chan struct{}
	taken          sync.WaitGroup
}

// delay keeps the next request that has text from arriving. The result waits until there is one, and its result delivers that.
func (rc *receiver) delay(text string) (await func() (deliver func())) {
	d := &delay{text: text, began: make(chan struct{}), release: make(chan struct{})}
	release := sync.OnceFunc(func() { close(d.release) })
	rc.rig.Cleanup(release)
	d.taken.Add(1)
	rc.delayed.Store(d)
	return func() func() {
		<-d.began
		return func() {
			release()
			d.taken.Wait()
		}
	}
}

type request struct {
	id   string
	body []byte
	// began numbers the requests by the arrival of their headers. It is 0 if order is not judged.
	began int64
	// lastOnConnection is the began of its connection's latest request.
	lastOnConnection *atomic.Int64
}

// wasAwaited reports whether the sender has used its connection again. To give a request up, it must close that.
func (r request) wasAwaited() bool { return r.lastOnConnection.Load() != r.began }

type connectionKey struct{}

func startReceiver(r *rig, route func(string) string) *receiver {
	rc := &receiver{rig: r, verifier: must(standardwebhooks.NewWebhook(signingSecret)), byPath: map[string][]request{}}
	server := httptest.NewUnstartedServer(rc)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, new(atomic.Int64))
	}
	server.Start()
	r.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	rc.address = route(server.Listener.Addr().String())
	return rc
}

func (rc *receiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var began int64
	if !rc.unordered {
		began = rc.begun.Add(1)
	}
	lastOnConnection := r.Context().Value(connectionKey{}).(*atomic.Int64)
	lastOnConnection.Store(began)
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return // The sender has died.
	}
	if err := rc.verifier.Verify(body, r.Header); err != nil {
		rc.rig.Errorf("the verifier refused a request: %v", err)
	}
	if d := rc.delayed.Load(); d != nil && bytes.Contains(body, []byte(d.text)) && rc.delayed.CompareAndSwap(d, nil) {
		defer d.taken.Done()
		close(d.began)
		<-d.release
	}
	if rc.hangUp.Swap(false) {
		panic(http.ErrAbortHandler)
	}
	count := rc.requests.Add(1)
	if rc.failing.Load() {
		w.Header().Set("Retry-After", "1")
		w.WriteHeader([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable}[count%2])
		return
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	rc.byPath[r.URL.Path] = append(rc.byPath[r.URL.Path], request{r.Header.Get("Webhook-Id"), body, began, lastOnConnection})
	if rc.flaky.Load() && count%200 == 0 {
		w.WriteHeader(http.StatusInternalServerError)
	}
}

func (rc *receiver) uri(name, params string) string {
	return fmt.Sprintf("http://%s/%s?receiver=%s&signing-secret=%s&%s", rc.address, name, name, rc.rig.secret("signing", signingSecret), params)
}

func (rc *receiver) fail() func() {
	rc.failing.Store(true)
	return func() { rc.failing.Store(false) }
}

func (rc *receiver) received(name string) []request {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	return rc.byPath["/"+name]
}

func (rc *receiver) read(name string, begin func() func(record)) {
	requests := rc.received(name)
	if !rc.unordered {
		apply(requests, begin())
		return
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	for share := range slices.Chunk(requests, len(requests)/runtime.NumCPU()+1) {
		visit := begin()
		reading.Go(func() { apply(share, visit) })
	}
}

type batch struct {
	notice
	Payload []jsonChange
	Length  int
}

// apply restores the order of sending, which the audit judges: it drops a repeated id, and a session below the part's highest.
// A batch that timed out is sent again in smaller ones, with new ids, and may end after them. So a row is also
// dropped if a request that began later has already brought it, unless the sender never gave this one up.
func apply(requests []request, visit func(record)) {
	var marks watermarks
	seen, sessions := map[string]bool{}, map[int]uint64{}
	type row struct {
		key, op  string
		commitTS uint64
	}
	broughtBy := map[row]int64{}
	for _, request := range requests {
		var b batch
		check(json.Unmarshal(request.body, &b))
		if b.Length != len(b.Payload) {
			panic(fmt.Sprintf("a wrong length in %s", request.body))
		}
		if seen[request.id] || b.Session < sessions[b.Part] {
			continue
		}
		seen[request.id], sessions[b.Part] = true, b.Session
		for _, c := range b.Payload {
			r := c.record()
			if request.began != 0 {
				id := row{string(r.key), r.op, r.commitTS}
				if broughtBy[id] > request.began && !request.wasAwaited() {
					continue
				}
				broughtBy[id] = request.began
			}
			r.watermark = marks.lowest
			visit(r)
		}
		if b.Watermark != 0 {
			marks.add(b.notice)
		}
	}
}

func TestOnlyRowsThatALaterRequestHasBroughtAreKeptFromTheAudit(t *testing.T) {
	// Each request has one version of one key. They are listed as they ended.
	type sent struct{ began, version, connection int }
	for name, test := range map[string]struct {
		requests []sent
		want     []uint64
	}{
		"a request outlasts its replacement":                  {[]sent{{2, 4, 1}, {3, 5, 1}, {1, 4, 0}, {4, 6, 1}}, []uint64{4, 5, 6}},
		"the sender overtakes a request that it still awaits": {[]sent{{2, 4, 1}, {3, 5, 1}, {1, 4, 0}, {4, 6, 0}}, []uint64{4, 5, 4, 6}},
		"the sender goes back":                                {[]sent{{1, 4, 0}, {2, 5, 0}, {3, 4, 0}, {4, 6, 0}}, []uint64{4, 5, 4, 6}},
		"the sender does not wait":                            {[]sent{{2, 5, 1}, {1, 4, 0}}, []uint64{5, 4}},
	} {
		var requests []request
		var connections [2]atomic.Int64
		for _, s := range test.requests {
			body := fmt.Appendf(nil, `{"payload":[{"op":"put","commit_ts":"%d","key":"k","value":""}],"length":1}`, s.version)
			connections[s.connection].Store(int64(s.began))
			requests = append(requests, request{fmt.Sprint(s.began), body, int64(s.began), &connections[s.connection]})
		}
		var got []uint64
		apply(requests, func(r record) { got = append(got, r.commitTS) })
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: the audit is given %v, want %v", name, got, test.want)
		}
	}
}
