package webhook

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

var must = sinktest.Must

func serve(t *testing.T, params string, handle http.HandlerFunc) destination.Destination {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return sinktest.Parse(t, Parse, server.URL+"/hook?key-format=text&value-format=text&"+params)
}

func deliver(t *testing.T, d destination.Destination, part destination.Part, texts ...string) error {
	w := sinktest.Open(t, d, destination.Environment{}, part)
	if err := w.Write(sinktest.Changes(texts...)); err != nil {
		return err
	}
	return w.Flush(destination.Checkpoint{Watermark: 99})
}

func TestKeysStayInOrderWithSeveralRequestsInFlight(t *testing.T) {
	const lanes, keys, versions = 4, 200, 10
	var (
		mu       sync.Mutex
		requests int
		last     = map[string]int{}
		marks    []string
	)
	allInFlight := make(chan struct{})
	d := serve(t, "concurrency=4&batch-bytes=64KiB&batch-rows=600&watermarks=true", func(w http.ResponseWriter, r *http.Request) {
		var body struct {
			Watermark string
			Payload   []struct{ Key, Value string }
		}
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil || len(body.Payload) > 600 || r.ContentLength > 64<<10 {
			t.Errorf("%d rows in %d bytes: %v", len(body.Payload), r.ContentLength, err)
		}
		mu.Lock()
		requests++
		number := requests
		mu.Unlock()
		if number == lanes {
			close(allInFlight)
		}
		<-allInFlight
		if number%3 == 0 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		for _, row := range body.Payload {
			last[row.Key]++
			if row.Value != strconv.Itoa(last[row.Key]) || marks != nil {
				t.Errorf("%s=%s came as version %d, after the watermarks %v", row.Key, row.Value, last[row.Key], marks)
			}
		}
		if body.Watermark != "" {
			marks = append(marks, body.Watermark)
		}
	})
	w := sinktest.Open(t, d, destination.Environment{}, sinktest.Part(1))
	for version := 1; version <= versions; version++ {
		var texts []string
		for key := range keys {
			texts = append(texts, fmt.Sprintf("k%d=%d", key, version))
		}
		must(t, w.Write(sinktest.Changes(texts...)))
	}
	must(t, w.Flush(destination.Checkpoint{Watermark: 99}))
	for key := range keys {
		if got := last[fmt.Sprint("k", key)]; got != versions || !slices.Equal(marks, []string{"99"}) {
			t.Fatalf("key %d ends on version %d, with the watermarks %v", key, got, marks)
		}
	}
}

func TestARetryWaitsAsAskedAndKeepsItsID(t *testing.T) {
	t.Parallel()
	var ids []string
	var refused time.Time
	var reported atomic.Pointer[error]
	part := sinktest.Part(1)
	part.Report = func(err error) { reported.Store(&err) }
	must(t, deliver(t, serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		ids = append(ids, r.Header.Get("Webhook-Id"))
		if len(ids) == 1 {
			refused = time.Now()
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		} else if time.Since(refused) < time.Second {
			t.Error("the retry came early")
		}
	}), part, "k=1"))
	if len(ids) != 2 || ids[0] != ids[1] {
		t.Errorf("the ids were %q", ids)
	}
	sinktest.Fails(t, *reported.Load(), "429 Too Many Requests")
}

func TestRetryAfterIsSecondsOrADate(t *testing.T) {
	now := time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)
	for header, want := range map[string]time.Duration{
		"120": 2 * time.Minute, "Wed, 06 Jan 2027 00:00:30 GMT": 30 * time.Second, "Tue, 05 Jan 2027 00:00:00 GMT": 0,
		"4000000000": maxRetryAfter, "-1": 0, "soon": 0, "": 0,
	} {
		if got := parseRetryAfter(header, now); got != want {
			t.Errorf("%q: got %s, want %s", header, got, want)
		}
	}
}

func TestGoneStopsTheSink(t *testing.T) {
	d := serve(t, "", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	sinktest.Stops(t, deliver(t, d, sinktest.Part(1), "k=1"), "410 Gone")
}

func TestARowThatIsTooLargeByItselfStopsTheSink(t *testing.T) {
	d := serve(t, "concurrency=1", func(w http.ResponseWriter, request *http.Request) {
		if text, _ := io.ReadAll(request.Body); strings.Contains(string(text), `"large"`) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	})
	sinktest.Stops(t, deliver(t, d, sinktest.Part(1), "small=1", "large="+strings.Repeat("x", 100)), `key "large" at 2`)
}

// A strict or slow receiver gets every row that it can take, once and in order, and each other row is named.
func TestBatchesFitTheReceiver(t *testing.T) {
	const neverAnswers = 0
	type rule struct {
		refuses func(body string) bool
		code    int
		refused []string
	}
	large := func(body string) bool { return len(body) > 3000 }
	for name, r := range map[string]rule{
		"a limit on size":          {large, http.StatusRequestEntityTooLarge, []string{"large"}},
		"a row that it rejects":    {func(body string) bool { return strings.Contains(body, `"k77"`) }, http.StatusBadRequest, []string{"k77"}},
		"a gateway that gives up":  {func(body string) bool { return strings.Count(body, `"op"`) > 20 }, http.StatusGatewayTimeout, nil},
		"a platform that gives up": {func(body string) bool { return strings.Count(body, `"op"`) > 100 }, http.StatusBadGateway, nil},
		"too slow for many rows":   {func(body string) bool { return strings.Count(body, `"op"`) > 150 }, neverAnswers, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mu sync.Mutex
			var got, want, texts []string
			d := serve(t, "concurrency=1&timeout=2s", func(w http.ResponseWriter, request *http.Request) {
				text, _ := io.ReadAll(request.Body)
				var body struct{ Payload []struct{ Key string } }
				switch err := json.Unmarshal(text, &body); {
				case err != nil:
					t.Errorf("%v in %s", err, text)
				case r.refuses(string(text)) && r.code == neverAnswers:
					<-request.Context().Done()
				case r.refuses(string(text)):
					w.WriteHeader(r.code)
				default:
					mu.Lock()
					defer mu.Unlock()
					for _, row := range body.Payload {
						got = append(got, row.Key)
					}
				}
			})
			for i := range 300 {
				want, texts = append(want, fmt.Sprint("k", i)), append(texts, fmt.Sprintf("k%d=1", i))
			}
			want, texts = slices.Insert(want, 200, "large"), slices.Insert(texts, 200, "large="+strings.Repeat("x", 3000), "binary=\xff")
			want = slices.DeleteFunc(want, func(key string) bool { return slices.Contains(r.refused, key) })
			part := sinktest.Part(1)
			refused := sinktest.PassRefused(&part)
			must(t, deliver(t, d, part, texts...))
			if !slices.Equal(got, want) || !slices.Equal(refused(), append([]string{"binary"}, r.refused...)) {
				t.Errorf("it got %d rows of %d, and %q were refused", len(got), len(want), refused())
			}
		})
	}
}

func TestAReceiverThatRejectsEverythingHasNoRowBlamed(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	part := sinktest.Part(1)
	part.Report = func(error) { mended.Store(true) }
	must(t, deliver(t, serve(t, "", func(w http.ResponseWriter, _ *http.Request) {
		if !mended.Load() {
			w.WriteHeader(http.StatusBadRequest)
		}
	}), part, "k=1"))
}

func TestNoRowIsBlamedWhenAReceiverRecoversOrBreaksAgain(t *testing.T) {
	// Each says which requests are refused, whatever they hold.
	for _, refusals := range []string{"x", "xxx", "x.xx", "x.xxx"} {
		t.Run(refusals, func(t *testing.T) {
			t.Parallel()
			var requests atomic.Int32
			must(t, deliver(t, serve(t, "", func(w http.ResponseWriter, _ *http.Request) {
				if n := int(requests.Add(1)); n <= len(refusals) && refusals[n-1] == 'x' {
					w.WriteHeader(http.StatusBadRequest)
				}
			}), sinktest.Part(1), "k=1"))
		})
	}
}

func TestRedirectsAreNotFollowed(t *testing.T) {
	d := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/hook" {
			t.Error("a redirect was followed")
		}
		http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
	})
	sinktest.Fails(t, sinktest.Check(t, d, destination.Environment{}, sinktest.Source), "redirects are not followed")
}

func TestSecretsReachOnlyTheReceiver(t *testing.T) {
	keys := []string{"whsec_" + strings.Repeat("old1", 8), "whsec_" + strings.Repeat("new2", 8)}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, key := range keys {
			verifier, _ := standardwebhooks.NewWebhook(key)
			if err := verifier.Verify(body, r.Header); err != nil {
				t.Error(err)
			}
		}
		if r.Header.Get("Authorization") != "Bearer hunter2" || r.RequestURI != "/in/hunter2%2F?token=hunter2" {
			t.Errorf("got %v for %s", r.Header, r.URL)
		}
		http.Error(w, "hunter2 has expired", http.StatusUnauthorized)
	}))
	defer server.Close()
	env := sinktest.Environment(t, map[string]string{
		"ca": sinktest.Authority(server), "keys": strings.Join(keys, "\r\n"), "bearer": "Bearer hunter2", "query": "token=hunter2",
		"path": "/in/hunter2%2F",
	})
	for params, want := range map[string]string{
		"signing-secret=secret:keys&ca=secret:ca": "401 Unauthorized",
		"signing-secret=secret:keys":              "unknown authority",
		"signing-secret=secret:bearer":            "is not whsec_",
	} {
		err := sinktest.Check(t, sinktest.Parse(t, Parse, server.URL+"?authorization=secret:bearer&query=secret:query&path=secret:path&"+params), env, sinktest.Source)
		sinktest.Fails(t, err, want)
		if strings.Contains(fmt.Sprint(err), "hunter2") {
			t.Errorf("%v holds a secret", err)
		}
	}
}

func TestABusyReceiverKeepsItsBatchSize(t *testing.T) {
	var mu sync.Mutex
	var began time.Time
	var turnedAway int
	ids := map[string]bool{}
	d := serve(t, "concurrency=1", func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mu.Lock()
		defer mu.Unlock()
		if !strings.Contains(string(body), `"op"`) {
			return
		}
		if turnedAway == 0 {
			began = time.Now()
		}
		// A stall of the machine makes a busy spell a long one, and a smaller batch right.
		if ids[request.Header.Get("Webhook-Id")] = true; len(ids) > 1 && time.Since(began) < stuckAfter/2 {
			t.Error("the batch was cut up")
		}
		if turnedAway++; turnedAway <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	must(t, deliver(t, d, sinktest.Part(1), "a=1", "b=1", "c=1"))
}
