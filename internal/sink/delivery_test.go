package sink

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// brokenCatalog fails each takeover in the next of its ways.
type brokenCatalog struct {
	Catalog
	ways []func() error
}

func (c *brokenCatalog) TakeOver(context.Context, Sink, int) (Turn, error) {
	fail := c.ways[0]
	c.ways = c.ways[1:]
	return Turn{}, fail()
}

func TestAnErrorIsRetriedAndAPanicStopsOnlyItsPart(t *testing.T) {
	t.Setenv("GOTRACEBACK", "single")
	synctest.Test(t, func(t *testing.T) {
		host := New(Config{Logger: slog.New(slog.DiscardHandler), Catalog: &brokenCatalog{ways: []func() error{
			func() error { return errors.New("etcd is away") },
			func() error { panic("bug") },
		}}})
		d := newDelivery(t.Context(), host, task{Sink: Sink{URI: "file:orders"}})
		go d.run()
		expect := func(state fairfeedv1.SinkStatus_State, text string) {
			t.Helper()
			synctest.Wait()
			if got := d.status(); got.State != int32(state) || !strings.Contains(got.Error, text) {
				t.Errorf("got %+v, want %s with %q", got, state, text)
			}
		}
		expect(fairfeedv1.SinkStatus_RETRYING, "etcd is away")
		time.Sleep(time.Hour)
		expect(fairfeedv1.SinkStatus_STOPPED, "a bug in fairfeed")
	})
}
