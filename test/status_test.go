package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// lagViews finds the lag of subscription s, in seconds, wherever an operator would look for it.
var lagViews = map[string]*regexp.Regexp{
	`curl -sSf http://$FAIRFEED_SERVER/`:                regexp.MustCompile(`Worst lag</dt><dd>([\d.]+) s`),
	`curl -sSf http://$FAIRFEED_SERVER/?subscription=s`: regexp.MustCompile(`>Lag</dt><dd[^>]*>([\d.]+) s`),
	`curl -sSf http://$FAIRFEED_SERVER/metrics`:         regexp.MustCompile(`checkpoint_lag_seconds{subscription="s"} ([\d.]+)`),
	`fairfeed subscription list`:                        regexp.MustCompile(`(?m)^s +running +([\d.]+)s`),
}

// awaitLagEverywhere waits until every view shows that s has fallen behind, although its stream is still being sent.
func awaitLagEverywhere(sh shell, running *job) {
	for script, figure := range lagViews {
		running.until("saw the lag in "+script, func() bool {
			found := figure.FindStringSubmatch(sh.ok(script))
			if found == nil {
				return false
			}
			lag, err := strconv.ParseFloat(found[1], 64)
			return err == nil && lag > 6
		})
	}
}

func TestASinkThatIsDownShowsItsLag(t *testing.T) {
	testtool.Find(t, "curl")
	sh := newLab(t).shell(t)
	var down atomic.Bool
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer hook.Close()
	sh.ok(`fairfeed subscription create s --prefix x/ --wait --sink ` + hook.URL)
	down.Store(true)
	sh.ok(`put x/1 v`)
	waiting := sh.start(`sleep infinity`)
	awaitLagEverywhere(sh, waiting)
	sh.start(`until curl -sSf http://$FAIRFEED_SERVER/ | grep 'running, sink failing'; do sleep 0.1; done`).succeeds()
}

func TestABlockedConsumerShowsItsLag(t *testing.T) {
	testtool.Find(t, "curl")
	sh := newLab(t).shell(t)
	sh.ok(`fairfeed subscription create s --prefix x/ --start now`)
	// Nothing reads the pipe. The stream is quiet, so its buffers never fill.
	blocked := sh.start(`curl -sN -X POST http://$FAIRFEED_SERVER/v1/subscriptions/s/events | sleep infinity`)
	awaitLagEverywhere(sh, blocked)
	sh.prints(`fairfeed subscription list`, " 1/1 ")
}

// The placement server has not yet heard of the rows that were just written.
func TestAScanLargerThanItsEstimateSaysSo(t *testing.T) {
	testtool.Find(t, "curl")
	store := newLab(t, "store.data=[{range: [0, 20], rows_per_shard: 2, value_bytes: [[10, 1]]}]")
	sh := store.shell(t)
	for i := range 300 {
		if _, err := writer.Put(t.Context(), store.pd, fmt.Appendf(nil, "x/%03d", i), []byte("v")); err != nil {
			t.Fatal(err)
		}
	}
	sh.ok(`fairfeed subscription create s --prefix x/ --scan-rate 5`)
	consumer := sh.start(`exec fairfeed consume s --ack`)
	const said = "more than the store estimated, so the end is unknown"
	for _, script := range []string{`fairfeed subscription describe s`, `curl -sSf http://$FAIRFEED_SERVER/`} {
		var shown string
		consumer.until("was called underestimated by "+script, func() bool {
			shown = sh.ok(script)
			return strings.Contains(shown, said)
		})
		if strings.Contains(shown, "99%") || strings.Contains(shown, "s left") {
			t.Errorf("%s still claims an end:\n%s", script, shown)
		}
	}
}

func TestSizingIsJudgedBeforeAnyLinkIsFull(t *testing.T) {
	store, address := newLab(t, "writes=[{id: shop, range: [0, 20], changes_per_s: 2000}]", "store.data.0.value_bytes=[[200, 1]]"), proc.NewAddress()
	sh := store.shell(t)
	sh.ok(`fairfeed subscription create all --range .. --start now`)
	consumer := sh.start(`exec fairfeed consume all --ack > /dev/null`)
	says := func(text string) {
		t.Helper()
		consumer.until("saw the status say "+text, func() bool { return strings.Contains(sh.ok(`fairfeed cluster status`), text) })
	}
	says("Start another puller")
	serve := func(flags string) *job {
		return sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen %s --data-dir data %s`, store.pd, address, flags))
	}
	second := serve("")
	says("if every puller's link carries at least")
	second.Kill()
	serve("--link-speed 1Mbit")
	says("Add at least")
	sh.prints(`fairfeed cluster status --resources`, "Too small.", "1 Mbit/s")
	// It waits for the second puller to own keys again, and to have measured their changes.
	sh.start(`until fairfeed subscription create exact --range .. | grep 'may never go live'; do fairfeed subscription delete exact --force; sleep 1; done`).succeeds()
}

func TestAPullerThatJoinsASmallStoreUnderLoadTakesItsShare(t *testing.T) {
	store, address := newLab(t), proc.NewAddress()
	sh := store.shell(t)
	sh.ok(`fairfeed subscription create all --range .. --start now`)
	consumer := sh.start(`exec fairfeed consume all --ack --watermarks`)
	consumer.await("watermark")
	consumer.until("saw eight slices", func() bool { return regexp.MustCompile(` serving +8 `).MatchString(sh.ok(`fairfeed cluster status`)) })
	second := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen %s --data-dir data`, store.pd, address))
	hasShare := regexp.MustCompile(regexp.QuoteMeta(address) + ` +serving +[3-5] `)
	second.until("owned about half of the slices", func() bool { return hasShare.MatchString(sh.ok(`fairfeed cluster status`)) })
}
