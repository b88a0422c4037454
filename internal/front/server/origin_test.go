package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

func TestOriginAndHostChecks(t *testing.T) {
	t.Parallel()
	config := newConfig(t, security.Files{})
	config.AllowHosts = []string{"feed.test"}
	f := start(t, config)
	const create, follow = "POST /v1/subscriptions", "GET /v1/subscriptions/orders/events"
	for _, c := range []struct {
		request, header, value string
		want                   int
	}{
		{create, "Origin", "http://" + f.addr, 200},
		{create, "Origin", "http://other.test", 403},
		{create, "Origin", "http://127.0.0.1:1", 403},
		{create, "Origin", "null", 403},
		{create, "Sec-Fetch-Site", "same-origin", 200},
		{create, "Sec-Fetch-Site", "same-site", 403},
		{follow, "Sec-Fetch-Site", "none", 200},
		{follow, "Sec-Fetch-Site", "cross-site", 403},
		{"GET /debug/pprof/heap", "Sec-Fetch-Site", "cross-site", 403},
		{"GET /", "Sec-Fetch-Site", "cross-site", 200},
		{create, "Host", "localhost:7480", 200},
		{create, "Host", "[::1]:7480", 200},
		{create, "Host", "FEED.test", 200},
		{create, "Host", "rebound.test:7480", 403},
		{create, "Host", "localhost.rebound.test", 403},
		{"GET /", "Host", "rebound.test", 403},
		{"GET /metrics", "Host", "rebound.test", 403},
		{"GET /healthz", "Host", "balancer.test", 200},
	} {
		if code, _ := f.open(c.request, "", c.header, c.value); code != c.want {
			t.Errorf("%+v: got %d", c, code)
		}
	}
}

func TestPageFromAnotherOriginCannotDriveTheAPI(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		// A no-cors fetch resolves only once the puller has answered.
		fmt.Fprintf(w, `<!doctype html><body><script type="module">
			const api = "http://%s/v1/subscriptions";
			await fetch(api, {mode: "no-cors", method: "POST", body: '{"name":"x"}'});
			await fetch(api + "/missing/events", {mode: "no-cors"});
			document.body.textContent = "both" + " answered";
		</script>`, f.addr)
	}))
	defer other.Close()
	if document, log := testtool.Browse(t, other.URL); !strings.Contains(document, "both answered") {
		t.Fatalf("the requests were not made: %s\n%s", document, log)
	}
	if calls := f.puller.calls.Load(); calls != 0 {
		t.Errorf("%d calls reached the puller", calls)
	}
}
