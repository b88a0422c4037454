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
