package webhook

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// slowReceiver stands in for the network, and counts the requests of one lane.
type slowReceiver struct {
	roundTrip, perRow        time.Duration
	rows, answered, timeouts int
}

func (r *slowReceiver) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	rows := bytes.Count(body, []byte(`"op"`))
	if !wait.Sleep(request.Context(), r.roundTrip+time.Duration(rows)*r.perRow) {
		r.timeouts++
		return nil, request.Context().Err()
	}
	r.rows, r.answered = r.rows+rows, r.answered+1
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// take delivers rows that are each larger than the first batch, with a timeout of 10 s.
func (r *slowReceiver) take(t *testing.T, rows int) { r.takeThrough(t, r, rows) }

func (r *slowReceiver) takeThrough(t *testing.T, network http.RoundTripper, rows int) {
	d := sinktest.Parse(t, Parse, "http://receiver.invalid/hook?concurrency=1&timeout=10s&value-format=text")
	synctest.Test(t, func(t *testing.T) {
		w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1)).(*writer)
		w.endpoint.transport.RegisterProtocol("http", network)
		must(t, w.Write(sinktest.Changes(slices.Repeat([]string{"k=" + strings.Repeat("x", firstBatchBytes)}, rows)...)), w.Flush(destination.Checkpoint{}))
	})
	if r.rows != rows {
		t.Errorf("it got %d rows of %d", r.rows, rows)
	}
}

func TestBatchesOfFewRowsGrowAtADistantReceiver(t *testing.T) {
	for _, roundTrip := range []time.Duration{4 * time.Second, 5 * time.Second, 9500 * time.Millisecond} {
		r := &slowReceiver{roundTrip: roundTrip}
		if r.take(t, 1000); r.answered > 200 {
			t.Errorf("with a round trip of %s, 1,000 rows took %d requests", roundTrip, r.answered)
		}
	}
}

func TestAReceiverThatTakesFewRowsInTimeIsSeldomSentMore(t *testing.T) {
	for _, perRow := range []time.Duration{3400 * time.Millisecond, 3600 * time.Millisecond, 5500 * time.Millisecond, 9 * time.Second} {
		r := &slowReceiver{perRow: perRow}
		if r.take(t, 1000); r.timeouts > 25 {
			t.Errorf("at %s a row, %d requests timed out and %d did not", perRow, r.timeouts, r.answered)
		}
	}
}

// limitedReceiver takes so many requests in each second, and refuses the key "bad".
type limitedReceiver struct {
	perSecond, code int
	second          int64
	taken           int
}

func (r *limitedReceiver) RoundTrip(request *http.Request) (*http.Response, error) {
	if now := time.Now().Unix(); now != r.second {
		r.second, r.taken = now, 0
	}
	response := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	body, _ := io.ReadAll(request.Body)
	if r.taken++; r.taken > r.perSecond {
		response.StatusCode = r.code
	} else if bytes.Contains(body, []byte(`"bad"`)) {
		response.StatusCode = http.StatusBadRequest
	}
	return response, nil
}

func TestABadRowIsFoundAtAReceiverThatLimitsItsRate(t *testing.T) {
	const tooMany, unavailable = http.StatusTooManyRequests, http.StatusServiceUnavailable
	for _, r := range []limitedReceiver{{perSecond: 1, code: tooMany}, {perSecond: 3, code: tooMany}, {perSecond: 2, code: unavailable}, {perSecond: 1, code: unavailable}} {
		d := sinktest.Parse(t, Parse, "http://receiver.invalid/hook?concurrency=1&key-format=text")
		synctest.Test(t, func(t *testing.T) {
			part := sinktest.Part(1)
			refused := sinktest.PassRefused(&part)
			w := sinktest.Open(t, d, destination.Environment{}, part).(*writer)
			w.endpoint.transport.RegisterProtocol("http", &r)
			defer time.AfterFunc(time.Hour, func() { w.fail(errors.New("an hour has passed")) }).Stop()
			err := cmp.Or(w.Write(sinktest.Changes("a=1", "bad=1", "b=1")), w.Flush(destination.Checkpoint{}))
			if err != nil || !slices.Equal(refused(), []string{"bad"}) {
				t.Errorf("at %d a second and then %d, %q were refused: %v", r.perSecond, r.code, refused(), err)
			}
		})
	}
}

// proxy answers 502 to the bodies that it fails, and passes others on.
type proxy struct {
	slowReceiver
	fails    func(body []byte) bool
	failures int
}

func (p *proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	if p.fails(body) {
		p.failures++
		return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
	}
	passed := request.Clone(request.Context())
	passed.Body = io.NopCloser(bytes.NewReader(body))
	return p.slowReceiver.RoundTrip(passed)
}

func TestBatchesStayBelowTheSizeAtWhichAProxyFails(t *testing.T) {
	p := &proxy{slowReceiver: slowReceiver{roundTrip: 50 * time.Millisecond}, fails: func(body []byte) bool { return len(body) > 2*firstBatchBytes }}
	if p.takeThrough(t, p, 2000); p.failures > 100 {
		t.Errorf("%d requests failed, and %d did not", p.failures, p.answered)
	}
}

// Batches with no rows pass meanwhile, as when the receiver's database is down.
func TestBatchesSoonGrowAgainAfterAnOutageThatLookedLikeALimit(t *testing.T) {
	p := &proxy{slowReceiver: slowReceiver{roundTrip: time.Second}}
	p.fails = func(body []byte) bool {
		return p.answered > 5 && p.failures < 20 && bytes.Contains(body, []byte(`"op"`))
	}
	if p.takeThrough(t, p, 1000); p.answered > 200 {
		t.Errorf("1,000 rows took %d requests", p.answered)
	}
}

func TestOutagesThatKeepComingBackDoNotPassForALimit(t *testing.T) {
	p := &proxy{slowReceiver: slowReceiver{roundTrip: 2 * time.Second}}
	p.fails = func(body []byte) bool { return time.Now().Unix()%30 >= 20 && bytes.Contains(body, []byte(`"op"`)) }
	if p.takeThrough(t, p, 3000); p.answered > 450 {
		t.Errorf("3,000 rows took %d requests", p.answered)
	}
}

// The pauses between retries are random, so the worst of several runs counts.
func TestOutagesThatLetAFewRequestsThroughDoNotPassForALimit(t *testing.T) {
	for range 5 {
		p, inOutages := &proxy{slowReceiver: slowReceiver{roundTrip: 2 * time.Second}}, 0
		p.fails = func(body []byte) bool {
			if time.Now().Unix()%30 < 10 || !bytes.Contains(body, []byte(`"op"`)) {
				return false
			}
			inOutages++
			return inOutages%10 != 0
		}
		if p.takeThrough(t, p, 3000); p.answered > 600 {
			t.Errorf("3,000 rows took %d requests", p.answered)
		}
	}
}

// lateGateway answers 504 to the first request, and notes the ids under which each body comes.
type lateGateway map[string][]string

func (g lateGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if len(g) == 0 {
		response.StatusCode = http.StatusGatewayTimeout
	}
	body, _ := io.ReadAll(request.Body)
	g[string(body)] = append(g[string(body)], request.Header.Get("webhook-id"))
	return response, nil
}

func TestABatchThatTimedOutDoesNotComeAgainUnderAnotherID(t *testing.T) {
	d, g := sinktest.Parse(t, Parse, "http://receiver.invalid/hook?concurrency=1&value-format=text"), lateGateway{}
	synctest.Test(t, func(t *testing.T) {
		w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1)).(*writer)
		w.endpoint.transport.RegisterProtocol("http", g)
		must(t, w.Write(sinktest.Changes("a=1", "b="+strings.Repeat("x", firstBatchBytes/2))), w.Flush(destination.Checkpoint{}))
	})
	for body, ids := range g {
		if len(slices.Compact(ids)) != 1 || ids[0] == "" {
			t.Errorf("a body of %d bytes came under the ids %q", len(body), ids)
		}
	}
}

// spacedReceiver answers 503 within gap of the last request that it let in, and refuses every row.
type spacedReceiver struct {
	gap  time.Duration
	last time.Time
}

func (r *spacedReceiver) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}
	if body, _ := io.ReadAll(request.Body); time.Since(r.last) >= r.gap {
		if r.last, response.StatusCode = time.Now(), http.StatusOK; bytes.Contains(body, []byte(`"op"`)) {
			response.StatusCode = http.StatusBadRequest
		}
	}
	return response, nil
}

func TestABadRowIsFoundAtAReceiverThatTakesFewRequestsAMinute(t *testing.T) {
	for _, gap := range []time.Duration{6 * time.Second, 10 * time.Second, 20 * time.Second} {
		d := sinktest.Parse(t, Parse, "http://receiver.invalid/hook?concurrency=1&key-format=text")
		synctest.Test(t, func(t *testing.T) {
			part := sinktest.Part(1)
			refused := sinktest.PassRefused(&part)
			w := sinktest.Open(t, d, destination.Environment{}, part).(*writer)
			w.endpoint.transport.RegisterProtocol("http", &spacedReceiver{gap: gap})
			defer time.AfterFunc(time.Hour, func() { w.fail(errors.New("an hour has passed")) }).Stop()
			if err := cmp.Or(w.Write(sinktest.Changes("bad=1")), w.Flush(destination.Checkpoint{})); err != nil || len(refused()) != 1 {
				t.Errorf("at one request in %s, %q were refused: %v", gap, refused(), err)
			}
		})
	}
}

func TestARefusalIsHeardThoughTheReceiverHangsUpOnTheBody(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 1<<20 {
			return
		}
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n")
			time.Sleep(5 * time.Millisecond)
			_ = conn.Close()
		}
	}))
	defer server.Close()
	part := sinktest.Part(1)
	refused := sinktest.PassRefused(&part)
	w := sinktest.Open(t, sinktest.Parse(t, Parse, server.URL+"?key-format=text&value-format=text"), destination.Environment{}, part).(*writer)
	defer time.AfterFunc(time.Minute, func() { w.fail(errors.New("a minute has passed")) }).Stop()
	if err := cmp.Or(w.Write(sinktest.Changes("large="+strings.Repeat("x", 16<<20))), w.Flush(destination.Checkpoint{})); err != nil || len(refused()) != 1 {
		t.Errorf("%q were refused: %v", refused(), err)
	}
}

func TestWhatOncePassedDoesNotHideALimit(t *testing.T) {
	small, large := "k="+strings.Repeat("x", 100), "k="+strings.Repeat("x", 100_000)
	tooManyRows := func(_ *proxy, body []byte) bool { return bytes.Count(body, []byte(`"op"`)) > 25 }
	for name, c := range map[string]struct {
		largeEvery int
		fails      func(*proxy, []byte) bool
	}{
		"one large row":       {10_000, tooManyRows},
		"frequent large rows": {40, tooManyRows},
		"a lowered limit":     {10_000, func(p *proxy, body []byte) bool { return p.answered > 3 && len(body) > 8000 }},
	} {
		d, p := sinktest.Parse(t, Parse, "http://receiver.invalid/hook?concurrency=1&value-format=text"), &proxy{}
		p.roundTrip, p.fails = 50*time.Millisecond, func(body []byte) bool { return c.fails(p, body) }
		rows := slices.Repeat([]string{small}, 10_000)
		for i := 0; i < len(rows); i += c.largeEvery {
			rows[i] = large
		}
		synctest.Test(t, func(t *testing.T) {
			w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1)).(*writer)
			w.endpoint.transport.RegisterProtocol("http", p)
			must(t, w.Write(sinktest.Changes(rows...)), w.Flush(destination.Checkpoint{}))
		})
		if p.rows != len(rows) || p.failures > 100 {
			t.Errorf("%s: %d rows came, %d requests failed, and %d did not", name, p.rows, p.failures, p.answered)
		}
	}
}
