package store

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/internal/check"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/puller"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

const checkedWrites = "writes=[{id: all, range: [0, 8], changes_per_s: 200, delete_share: 0.1, txn_ms: 10}]"

// trial is one run of the check.
type trial struct {
	t      *testing.T
	lab    *storetest.Store
	config check.Config
	// following is set once the check has begun to follow its keys, and onFollowing is called then.
	following   atomic.Bool
	onFollowing func()
	// onListening is called just before the nodes are tried.
	onListening func()
}

func newTrial(t *testing.T, settings ...string) *trial {
	t.Parallel()
	lab := storetest.Start(t, append([]string{checkedWrites}, settings...)...)
	return &trial{t: t, lab: lab, onFollowing: func() {}, onListening: func() {}, config: check.Config{
		Store: puller.Config{PD: []string{lab.Placement.Address}, LinkSpeed: 1e9},
		Keys:  keys.Set{keys.Prefix([]byte("k"))}, Duration: 2 * time.Second, CompareBytes: 16 << 20, Patience: patience,
	}}
}

// A key of the stand-in is k and digits, as it is or in hex.
var labKey = regexp.MustCompile(`k\d{3}|6b3\d3\d`)

// run returns each finding as one line.
func (tr *trial) run() (report string) {
	tr.config.Progress = func(activity string) {
		if strings.HasPrefix(activity, "following") {
			tr.following.Store(true)
			tr.onFollowing()
		} else if strings.HasPrefix(activity, "listening") {
			tr.onListening()
		}
	}
	tr.config.Report = func(f check.Finding) {
		report += fmt.Sprintf("%s %s: %s | %s\n", f.Verdict, f.Check, f.Detail, f.Remedy)
		if (f.Verdict == check.Failed || f.Verdict == check.Warned) && f.Remedy == "" {
			tr.t.Errorf("%+v has no remedy", f)
		}
	}
	check.Run(tr.t.Context(), tr.config)
	if labKey.MatchString(report) {
		tr.t.Errorf("the report has a key:\n%s", report)
	}
	return report
}

// expect wants a line for each pattern, and no failure besides.
func (tr *trial) expect(patterns ...string) {
	tr.t.Helper()
	report := tr.run()
	rest := report
	for _, pattern := range patterns {
		line := regexp.MustCompile("(?m)^" + pattern + ".*$")
		if !line.MatchString(rest) {
			tr.t.Errorf("no line is %q:\n%s", pattern, report)
		}
		rest = line.ReplaceAllString(rest, "")
	}
	if strings.Contains("\n"+rest, "\nfail") {
		tr.t.Errorf("something else has failed:\n%s", report)
	}
}

func (tr *trial) tamper(change tamper) { tr.config.Dial = tamperedNodes(tr.t, tr.lab, change) }

// tamperWithOneWrite changes all the rows of the first write that the feed brings while the keys are followed.
func (tr *trial) tamperWithOneWrite(change func(*cdcpb.Event_Row) (keep bool)) {
	var (
		mu     sync.Mutex
		chosen *cdcpb.Event_Row
	)
	tr.tamper(inFeeds(func(message *cdcpb.ChangeDataEvent) {
		mu.Lock()
		defer mu.Unlock()
		for _, event := range message.Events {
			if entries := event.GetEntries(); entries != nil && tr.following.Load() {
				entries.Entries = slices.DeleteFunc(entries.Entries, func(row *cdcpb.Event_Row) bool {
					if chosen == nil && row.Type == cdcpb.Event_PREWRITE && len(row.Value) > 0 {
						chosen = row
					}
					return chosen != nil && row.StartTs == chosen.StartTs && bytes.Equal(row.Key, chosen.Key) && !change(row)
				})
			}
		}
	}))
}

func TestCheckPassesBehindAProxyThatChangesNothing(t *testing.T) {
	tr := newTrial(t, "store.resolved_interval_ms=1000")
	tr.tamperWithOneWrite(func(*cdcpb.Event_Row) bool { return true })
	tr.expect("ok TLS", "ok PD", "ok versions: TiKV 8.5.8, PD 8.5.8", "ok safepoint", "ok nodes", "ok pings", "ok rounds: .* from 2 nodes",
		"(ok|warn) changes: .* from 8 shards", `ok snapshots: a snapshot plus [\d,]{3,} changes equals a later snapshot of \d\d rows \|`,
		"note pullers: .* need 2 pullers", "note freshness: `SET CONFIG", "ok hold")
}

func TestCheckPassesWhileANodeGivesUpItsLeaders(t *testing.T) {
	tr := newTrial(t)
	var once sync.Once
	tr.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		once.Do(func() { // The check has looked up the shards to try.
			if err := tr.lab.Control.HandOff(t.Context(), 0, 0); err != nil {
				t.Error(err)
			}
		})
		return dialTCP(ctx, address)
	}
	tr.expect("ok rounds", "ok snapshots")
}

// atEachStage runs a test with an action that comes before the nodes are tried, and with one that comes later.
func atEachStage(t *testing.T, test func(tr *trial, action *func())) {
	t.Parallel()
	t.Run("listening", func(t *testing.T) { tr := newTrial(t); test(tr, &tr.onListening) })
	t.Run("following", func(t *testing.T) { tr := newTrial(t); test(tr, &tr.onFollowing) })
}

func TestCheckWaitsForAPlacementServerThatRestarts(t *testing.T) {
	atEachStage(t, func(tr *trial, action *func()) {
		var restarting sync.WaitGroup
		defer restarting.Wait()
		*action = func() {
			tr.lab.Placement.Stop()
			restarting.Go(func() {
				time.Sleep(5 * time.Second) // longer than one question to it may take
				tr.lab.Placement.StartAt(tr.lab.Placement.Address)
			})
		}
		tr.expect("ok nodes", "ok snapshots", "ok hold")
	})
}

func TestCheckBlamesAPlacementServerThatStaysAway(t *testing.T) {
	atEachStage(t, func(tr *trial, action *func()) {
		tr.config.Patience, *action = 10*time.Second, tr.lab.Placement.Stop
		tr.expect("fail (PD|changes): PD has not answered for 10s.*pd-ctl member", "warn hold")
	})
}

func TestCheckFindsADroppedChange(t *testing.T) {
	tr := newTrial(t)
	tr.tamperWithOneWrite(func(*cdcpb.Event_Row) bool { return false })
	tr.expect("fail snapshots: .*DIFFERS", "ok hold")
}

func TestCheckFindsAnAlteredChange(t *testing.T) {
	tr := newTrial(t)
	tr.tamperWithOneWrite(func(row *cdcpb.Event_Row) bool {
		if len(row.Value) > 0 {
			row.Value = []byte("altered")
		}
		return true
	})
	tr.expect("fail snapshots: .*DIFFERS")
}

func TestCheckFindsRowsThatNoFeedCarried(t *testing.T) {
	tr := newTrial(t)
	store := connectTo(t, tr.lab)
	tr.onFollowing = func() {
		if err := tr.lab.Control.Ingest(t.Context(), must(store.Now(t.Context())), map[string]string{"k000000-new": "row"}); err != nil {
			t.Error(err)
		}
	}
	tr.expect("fail snapshots: .* 1 missing, 0 extra, 0 with a wrong value.*import")
}

func TestCheckFindsAnUnansweredPing(t *testing.T) {
	tr := newTrial(t)
	tr.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialTCP(ctx, address)
		if err == nil && address == tr.lab.Nodes[1].Address {
			conn = deafToPings{conn}
		}
		return conn, err
	}
	tr.expect("fail pings: .* from node \\d+ at "+tr.lab.Nodes[1].Address+` \|`, "ok rounds", "skip changes", "ok hold")
}

func TestCheckFindsANodeThatIsOutOfReach(t *testing.T) {
	tr := newTrial(t)
	tr.lab.Nodes[0].Stop()
	tr.expect("fail nodes: 1 of 2 .*"+tr.lab.Nodes[0].Address, "skip changes")
}

func TestCheckFindsNodesThatSendNoRounds(t *testing.T) {
	tr := newTrial(t)
	tr.config.Patience = 5 * time.Second
	tr.tamper(inFeeds(func(message *cdcpb.ChangeDataEvent) { message.ResolvedTs = nil }))
	tr.expect("fail rounds: .*fewer than two.*cdc.min-ts-interval", "skip changes")
}

func TestCheckFindsAWatermarkThatStandsStill(t *testing.T) {
	tr := newTrial(t)
	tr.config.Patience = 5 * time.Second
	tr.tamper(func(ctx context.Context, method string, answer []byte) []byte {
		if tr.following.Load() {
			<-ctx.Done()
		}
		return answer
	})
	tr.expect(`fail changes: the watermark has stood still for 5s: shard \d+ on node \d+ waits for`, "ok hold")
}

func TestCheckFindsANodeThatServesNoPages(t *testing.T) {
	tr := newTrial(t)
	tr.config.Patience = 5 * time.Second
	tr.tamper(func(ctx context.Context, method string, answer []byte) []byte {
		if strings.HasSuffix(method, "/KvScan") {
			<-ctx.Done()
		}
		return answer
	})
	tr.expect("fail snapshots: the store has served no page for 5s", "ok hold")
}

func TestCheckFindsACollectorThatIgnoresHolds(t *testing.T) {
	tr := newTrial(t, "store.collector_ignores_holds=true", "store.history_retention_s=1")
	store := connectTo(t, tr.lab)
	for must(store.Safepoint(t.Context())) == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	tr.expect("warn safepoint: the collector ignores holds", "fail (changes|snapshots): the store has collected history")
}

func TestCheckAsksNothingOfATiKVThatCouldCrash(t *testing.T) {
	tr := newTrial(t, "store.tikv_version=8.5.3")
	tr.config.Dial = func(context.Context, string) (net.Conn, error) {
		t.Error("a node was dialled")
		return nil, net.ErrClosed
	}
	tr.expect("fail versions: TiKV 8.5.3.*Install TiKV 8.5.8.*--allow-tikv-release 8.5.3", "skip nodes")
	tr.config.Dial, tr.config.Store.AllowedReleases = nil, []string{"8.5.3"}
	tr.expect("warn versions", "ok snapshots")
}

func TestCheckFindsAnOldPlacementServer(t *testing.T) {
	newTrial(t, "store.version=8.1.2").expect("fail PD: .*too old")
}

func TestCheckReadsOnlyPartOfAHugeTable(t *testing.T) {
	tr := newTrial(t, "store.shards=3000", "store.data=[{range: [0, 3000], rows_per_shard: 20000, value_bytes: [[200, 1]]}]",
		"writes=[{id: last, range: [2999, 3000], changes_per_s: 200, txn_ms: 10}]")
	var read atomic.Int64
	tr.tamper(func(_ context.Context, _ string, answer []byte) []byte {
		read.Add(int64(len(answer)))
		return answer
	})
	tr.expect("(ok|warn) changes: .* from 512 of 3,000 shards", `warn snapshots: a snapshot plus [1-9]\d* changes? .* rows of 512 shards that were over --compare; the shards outside the sample`)
	if t.Logf("%d MiB", read.Load()>>20); read.Load() > 8*tr.config.CompareBytes { // The table has 12 GB.
		t.Errorf("%d MiB were read", read.Load()>>20)
	}
}
