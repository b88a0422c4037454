package leg

import (
	"slices"
	"testing"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAJoinedLegNeitherServesNorReportsTheKeysBetweenItsSpans(t *testing.T) {
	spans := keys.Set{{Start: "b", End: "f"}, {Start: "r", End: "s"}}
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: 1}, Span: spans.Span().Proto(), Spans: spans.Proto()}}
	l := newLeg(newService(emptyCatalog{}), &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, nil)
	if want := (keys.Set{{Start: "b", End: "c"}, {Start: "e", End: "f"}, {Start: "r", End: "s"}}); !slices.Equal(l.ranges, want) {
		t.Errorf("it serves %v, want %v", l.ranges, want)
	}
	report := new(peerv1.SubscriptionReport)
	l.addReport(report)
	if !slices.EqualFunc(report.Legs, spans, func(leg *peerv1.LegReport, span keys.Range) bool { return keys.FromProto(leg.Span) == span }) {
		t.Errorf("it reports %v", report.Legs)
	}
}
