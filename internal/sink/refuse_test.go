package sink

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

func TestARefusedKeyCanBePastedBack(t *testing.T) {
	keys := []string{"hex:6162", "hex:", "--force", "é"}
	for b := range 256 {
		char := string([]byte{byte(b)})
		keys = append(keys, char, char+"k", "k"+char, "k"+char+"k")
	}
	for _, key := range keys {
		shown := sinkkind.Spell([]byte(key))
		got, err := notation.ParseKey(shown)
		if err != nil || string(got) != key || strings.HasPrefix(shown, "-") || strings.ContainsAny(shown, `'"`) {
			t.Errorf("%q is shown as %s, and read as %q, %v", key, shown, got, err)
		}
	}
}

func TestARowThatIsLeftOutDoesNotHideAFailure(t *testing.T) {
	host := New(Config{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	d := newDelivery(t.Context(), host, task{})
	d.retrying(errors.New("the destination is down"))
	passed := passes{keys: []*fairfeedv1.PassedKey{{Key: []byte("k"), Ts: 9}}}
	if err := d.refuse(t.Context(), Target{}, passed, &change.Change{Key: []byte("k")}, errors.New("it is too large")); err != nil {
		t.Fatal(err)
	}
	if got := d.status(); got.State != int32(fairfeedv1.SinkStatus_RETRYING) || !strings.Contains(got.Error, "was left out") {
		t.Errorf("the part says %+v", got)
	}
}
