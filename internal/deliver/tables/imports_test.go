package tables

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/deliver/imports"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

type stoppedClock struct{ atomic.Uint64 }

func (*stoppedClock) ClusterID() uint64                         { return 7 }
func (c *stoppedClock) Now(context.Context) (uint64, error)     { return c.Load(), nil }
func (*stoppedClock) Safepoint(context.Context) (uint64, error) { return 0, nil }

func TestADefinitionWaitsForRecordsThatAreLaterThanItself(t *testing.T) {
	const ts = 100
	clock := new(stoppedClock)
	s := New(Config{Imports: imports.New(imports.Config{Etcd: catalogtest.Etcd(t), Placement: clock, Logger: slog.New(slog.DiscardHandler)})})
	s.findTiDB()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { s.config.Imports.Run(t.Context()) })
	reach := func(ctx context.Context, definedTS uint64) error {
		return (&follower{service: s, definedTS: definedTS}).scheduleRecorded(ctx, ts)
	}
	if err := reach(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if err := reach(impatient, ts); !errors.Is(err, context.Canceled) {
		t.Errorf("with older records, a definition gives %v", err)
	}
	clock.Store(ts)
	if err := reach(t.Context(), ts); err != nil {
		t.Error(err)
	}
}

func TestDefinitionsFromJustBeforeACreateDoNotDenyAnImport(t *testing.T) {
	const created = 1 << 50
	s := New(Config{})
	s.findTiDB()
	f := &follower{service: s, loaded: true, history: &schema.History{From: 1, To: created - 1}}
	s.followers = []*follower{f}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if s.AwaitImports(impatient, created, created) == nil {
		t.Error("it can tell of an import that may have begun after its definitions")
	}
	f.history.To = created
	if err := s.AwaitImports(impatient, created+1, created); err != nil {
		t.Errorf("definitions that are a moment behind a later position give %v", err)
	}
}
