package sinks

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestACheckTakesAsLongAsItsCommandAllowsButWaitsForNoFrozenProcess(t *testing.T) {
	t.Parallel()
	slow := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(12 * time.Second) }))
	t.Cleanup(slow.Close)
	r := startRig(t, "testdata/sink-source.yaml", []string{"writes=[]"})
	r.addHost("--sinks=only")
	frozen, uri := r.addHost("--sinks=only"), slow.URL+"?timeout=1m"
	r.fails("no answer within 8s", "subscription", "create", "shop", "--prefix", "shop/", "--sink", uri)
	frozen.process().Pause()
	defer frozen.process().Resume()
	began := time.Now()
	if r.create("shop", uri, "--timeout", "10m"); time.Since(began) > 9*time.Minute {
		t.Error("it has waited out its timeout")
	}
}
