package cli

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/front/server"
)

// failingPuller fails as soon as it runs.
type failingPuller struct{ err error }

func (p failingPuller) Run(_ context.Context, fail func(error)) { fail(p.err) }
func (failingPuller) Register(grpc.ServiceRegistrar)            {}
func (failingPuller) Drain(context.Context, func()) error       { return nil }
func (failingPuller) Ready() error                              { return nil }
func (failingPuller) API() fairfeedv1.FairfeedServer            { return nil }
func (failingPuller) HeapBytes() int64                          { return 1 << 30 }
func (failingPuller) Copies(any) memory.Size                    { return memory.Size{} }
func (failingPuller) Sense(l net.Listener) net.Listener         { return l }

func TestAPullerStartsAgainOnlyToReopenItsCatalog(t *testing.T) {
	guard, err := security.Load(security.Files{})
	if err != nil {
		t.Fatal(err)
	}
	o := portOptions{server: server.Config{Listen: "127.0.0.1:0", Guard: guard, Logger: slog.New(slog.DiscardHandler)}}
	other := errors.New("another failure")
	ends := []error{ownership.ErrReopen, other}
	err = o.keepServing(t.Context(), func(context.Context, string) (server.Puller, error) {
		p := failingPuller{ends[0]}
		ends = ends[1:]
		return p, o.server.Metrics.Register(prometheus.NewCounter(prometheus.CounterOpts{Name: "starts_total", Help: "Each start registers its metrics."}))
	})
	if !errors.Is(err, other) {
		t.Errorf("it ended with %v", err)
	}
}
