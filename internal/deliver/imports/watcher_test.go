package imports

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// placement's clock gains a second at each reading.
type placement struct{ now, safepoint atomic.Uint64 }

func (*placement) ClusterID() uint64 { return 7 }
func (p *placement) Now(context.Context) (uint64, error) {
	return p.now.Add(tso.Add(0, time.Second)), nil
}
func (p *placement) Safepoint(context.Context) (uint64, error) { return p.safepoint.Load(), nil }

func rule(start, end string) string {
	return fmt.Sprintf(`{"labels":[{"key":"schedule","value":"deny","ttl":"5m0s"}],"rule_type":"key-range","data":[{"start_key":"%x","end_key":"%x"}]}`,
		codec.EncodeBytes(nil, []byte(start)), codec.EncodeBytes(nil, []byte(end)))
}

func TestOnlyAPauseOfTablesShardsIsAnImport(t *testing.T) {
	ofImport := rule(row.Range(5).Start, row.Range(5).End)
	for text, want := range map[string]int{
		ofImport: 1, strings.Replace(ofImport, "5m0s", "", 1): 0, strings.Replace(ofImport, "schedule", "merge_option", 1): 0, rule("a", "b"): 0, "{": 0,
	} {
		if got := labelledRanges([]byte(text)); len(got) != want {
			t.Errorf("%s gives %q", text, got)
		}
	}
}

func TestPullersAgreeOnEachEndBeforeAnyPassesIt(t *testing.T) {
	const labels = 3 * maxOps
	etcd, clock := catalogtest.Etcd(t), new(placement)
	var running, checking sync.WaitGroup
	t.Cleanup(running.Wait)
	ends := make([]map[string]uint64, 3)
	var w *Watcher
	for i := range ends {
		watcher := New(Config{Etcd: etcd, Placement: clock, Logger: slog.New(slog.DiscardHandler)})
		running.Go(func() { watcher.Run(t.Context()) })
		_, _ = watcher.Await(t.Context(), 1)
		w, ends[i] = watcher, make(map[string]uint64)
		checking.Go(func() {
			var passed uint64
			for v := watcher.view.Load(); len(ends[i]) < labels; v = watcher.view.Load() {
				for _, r := range v.records {
					if r.Until != 0 && ends[i][r.Name()] != r.Until {
						if ends[i][r.Name()] = r.Until; r.Until <= passed {
							t.Errorf("%s ends at %d, and the puller had passed %d", r.Source, r.Until, passed)
						}
					}
				}
				passed = max(passed, v.knownTo)
				<-v.replaced
			}
		})
	}
	for i := range labels {
		key := fmt.Sprint("/pd/7/region_label/", i%10)
		_, err := etcd.Put(t.Context(), key, rule(row.Range(5).Start, row.Range(5).End))
		if _, other := etcd.Delete(t.Context(), key); err != nil || other != nil {
			t.Fatal(err, other)
		}
	}
	checking.Wait()
	if slices.ContainsFunc(ends, func(other map[string]uint64) bool { return fmt.Sprint(other) != fmt.Sprint(ends[0]) }) {
		t.Errorf("the pullers' ends are %v", ends)
	}

	clock.safepoint.Store(clock.now.Add(tso.Add(0, time.Hour)))
	for deadline := time.Now().Add(time.Minute); len(w.Latest()) > 0; time.Sleep(roundInterval) {
		if clock.now.Add(tso.Add(0, cursorInterval)); time.Now().After(deadline) {
			t.Fatalf("%d records outlast the safepoint", len(w.Latest()))
		}
	}
}
