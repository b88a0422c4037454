package lease

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// BenchmarkRenew is a puller's work in one second, if it holds every lease of 50,000 consumers.
func BenchmarkRenew(b *testing.B) {
	c := catalogtest.Must(catalog.Open(b.Context(), catalog.Config{Etcd: catalogtest.Etcd(b), Store: catalogtest.NewStore(), Logger: slog.New(slog.DiscardHandler)}))
	s, held := New(Config{Catalog: c}), map[uint64]*lease{}
	for i := range uint64(50_000) {
		spec := catalogtest.Must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: fmt.Sprint("s", i), Prefixes: [][]byte{{'a'}}}))
		sub := catalogtest.Must(c.Create(b.Context(), spec, admission.Census{}))
		held[i] = s.take(&pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Session: 1}, time.Now())
	}
	for b.Loop() {
		s.mu.completeAt, s.mu.confirmedAt = time.Now(), time.Now()
		if answer := s.renew(held, nil); answer.ValidMs == 0 || len(answer.Displaced) > 0 {
			b.Fatal(answer)
		}
	}
}
