package leg

import (
	"context"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestAStoredPositionGoesBackBehindAReplayThatAnImportCutShort(t *testing.T) {
	noCensus := func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }
	const early, acked, unacked, stored, late, noSeek = 0, 1, 2, 3, 4, 5
	for name, test := range map[string]struct{ seekTo, parts, want int }{
		"a current export":                        {seekTo: noSeek, want: stored},
		"a seek behind the acknowledged position": {seekTo: early, want: early},
		"a seek behind only the stored one":       {seekTo: unacked, want: unacked},
		"a seek past both":                        {seekTo: late, want: stored},
		"a change of parts":                       {seekTo: noSeek, parts: 2, want: acked},
	} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newFixture(t), t.Context()
			spec := &fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: subscribed.Proto(), Start: fairfeedv1.SubscriptionSpec_NOW}
			if err := f.catalog.Delete(ctx, "orders"); err != nil {
				t.Fatal(err)
			}
			catalogtest.Must(f.catalog.Create(ctx, catalogtest.Must(subscription.ParseSpec(spec)), admission.Census{}))
			reader, peek := f.open(new(fairfeedv1.SubscribeRequest)).Reader, f.open(&fairfeedv1.SubscribeRequest{Peek: true}).Reader
			var ts [noSeek]uint64
			for i := range ts {
				ts[i] = catalogtest.Must(f.catalog.Now(ctx))
			}
			if err := f.catalog.Ack(ctx, "orders", token(reader, ts[acked])); err != nil {
				t.Fatal(err)
			}
			export := catalogtest.Must(f.catalog.ExportPage(ctx, nil))
			if test.seekTo != noSeek {
				catalogtest.Must(f.catalog.Seek(ctx, f.catalog.Cached("orders"), ts[test.seekTo], false, admission.Census{}))
			}
			if test.parts != 0 {
				catalogtest.Must(f.catalog.Change(ctx, catalog.Change{Name: "orders", Parts: test.parts, ChangesOnly: true}, noCensus))
			}
			for _, imported := range []string{"the export", "an export of that import"} {
				if err := f.catalog.Delete(ctx, "orders"); err != nil {
					t.Fatal(err)
				}
				catalogtest.Must(f.catalog.Import(ctx, export, noCensus))
				export = catalogtest.Must(f.catalog.ExportPage(ctx, nil))
				plan := f.open(&fairfeedv1.SubscribeRequest{Position: token(reader, ts[stored])})
				if plan.ResumeTs != ts[test.want] {
					t.Errorf("after %s it resumes at %d, want %d", imported, plan.ResumeTs, ts[test.want])
				}
				for whose, exact := range map[string]*fairfeedv1.SubscribeRequest{
					"a new stream": {Position: token(plan.Reader, ts[stored])},
					"a peek":       {Position: token(peek, ts[stored]), Peek: true},
					"a batch":      {Position: catalogtest.Must(position.OfBatch(token(reader, ts[stored])))},
				} {
					if got := f.open(exact).ResumeTs; got != ts[stored] {
						t.Errorf("after %s the position of %s went back to %d", imported, whose, got)
					}
				}
			}
		})
	}
}
