package catalog

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// Each of these releases has left PD's etcd, with its catalog and its ledger, and an export. "changed" has a change that is
// not acknowledged, "people" withholds a table, a column and rows, and "hook" and "replica" are paused sinks.
func TestWhatTheReleasesWithALedgerStoredGoesOnAsItWas(t *testing.T) {
	for name, keepsDefaults := range map[string]bool{"ef3b092d": true, "5f0f7990": false} {
		r := released{export: new(fairfeedv1.Export)}
		check(t, json.Unmarshal(must(os.ReadFile(filepath.Join("testdata", name, "etcd.json"))), &r.records))
		check(t, protojson.Unmarshal(must(os.ReadFile(filepath.Join("testdata", name, "export.json"))), r.export))
		want := proto.CloneOf(r.export)
		for _, sub := range want.Subscriptions {
			sub.SplitKeys, sub.FormerDefaults = nil, keepsDefaults && sub.Spec.Sink != ""
		}
		for way, isImported := range map[string]bool{"in etcd": false, "in an export": true} {
			t.Run(name+" "+way, func(t *testing.T) {
				w := r.store(t)
				etcd := r.etcd(t)
				if w.pd = etcd; isImported {
					etcd = catalogtest.Etcd(t)
				}
				w = w.start(etcd, Config{})
				if catalogtest.Background(t, w.Run); isImported {
					must(w.Import(w.ctx, r.export, noCensus))
				}
				got := must(w.Export(w.ctx))
				got.FormatVersion = want.FormatVersion
				for _, sub := range got.Subscriptions {
					sub.TermsUnixMs = 0 // which format 7 adds
				}
				wantSameButForSessions(t, got, want)
				for _, sub := range w.All() {
					w.wantGoesOn(sub.Name, 0, false)
					if uri, _ := sub.Sink(); (sub.SinkToRun() != uri) != (keepsDefaults && uri != "") {
						t.Errorf("%s runs as %q", sub.Name, sub.SinkToRun())
					}
				}
			})
		}
	}
}
