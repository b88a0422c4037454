package leg

import (
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

type oneSchemaChange struct {
	Selector
	ts uint64
}

func (s oneSchemaChange) SchemaChanges(_ *catalog.Subscription, _ *pullerv1.Leg, from, to uint64) bool {
	return from < s.ts && s.ts <= to
}

// heldForSchemaChange reads a debt of two minutes, about 1.2 MB, with a schema change after 20 s. It returns
// how many of the changes after that came before a resolved timestamp had passed it, and how often the store was read.
func heldForSchemaChange(t *testing.T, diskBytes int64, moved bool) (held, reads int) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
		giveDisk(t, m, service, diskBytes)
		r := &reader{model: m, service: service, ts: now(), got: make(map[string][]uint64), latest: make(map[string]uint64)}
		ddl := tso.Add(now(), 20*time.Second)
		service.config.Selector = oneSchemaChange{ts: ddl}
		time.Sleep(2 * time.Minute)

		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), ProgressTs: r.ts, Selection: new(pullerv1.Selection)}, Remembers: moved}
		until := now()
		l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
			for c := range change.All(message.Changes) {
				if r.ts < ddl && c.CommitTS > ddl {
					held++
				}
			}
			if err := r.receive(message); err != nil || r.ts < until {
				return err
			}
			return errCaughtUp
		})
		if err := l.serve(t.Context(), service.config.Feed.(feedOf)); r.ts < until {
			t.Error(err)
		}
		m.locked(func() { reads = m.fetches["a"] })
		time.Sleep(time.Minute) // for its refill to end
	})
	return held, reads
}

func TestADebtWithASchemaChangeComesInTimeOrder(t *testing.T) {
	const onePeriod = 47 * 120 / 32
	for _, moved := range []bool{false, true} {
		if held, _ := heldForSchemaChange(t, 1<<20, moved); held > 2*onePeriod {
			t.Errorf("a stream (moved: %v) had to hold %d changes", moved, held)
		}
	}
}

func TestADebtWithASchemaChangeNeedsNoDisk(t *testing.T) {
	for _, diskBytes := range []int64{0, 16 << 10} {
		if _, reads := heldForSchemaChange(t, diskBytes, false); reads > 5 {
			t.Errorf("with %d bytes of disk, the debt was read %d times", diskBytes, reads)
		}
	}
}
