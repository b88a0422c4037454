package puller

import (
	"context"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// narrowing implements pipeline.Source.Narrow.
func (p *Puller) narrowing(ctx context.Context, plan *pullerv1.Plan) (*pipeline.Narrowing, error) {
	sub, err := p.catalog.Get(ctx, plan.Reader.Name)
	if err != nil {
		return nil, err
	}
	if sub.ID != plan.Reader.SubscriptionId || sub.Epoch != plan.Reader.Epoch {
		return nil, position.Changed()
	}
	n := &pipeline.Narrowing{StoredBytes: storedBytes(sub.Rules()), Stopped: func(ts uint64, reason string) {
		p.tables.NoteStop(ctx, sub, plan.Reader, ts, reason)
	}}
	if n.Rules, err = p.tables.Rules(ctx, sub, plan.ResumeTs); err != nil {
		return nil, err
	}
	if sub.Rules().WithholdRows() {
		if n.Seal, err = p.catalog.Sealer(ctx, sub); err != nil {
			return nil, err
		}
	}
	if err = p.tables.CheckUpTo(ctx, sub, n.Rules, plan.Reader, plan.ResumeTs); err == nil && sub.TestsRows() {
		n.ComparesBytes, err = p.tables.ComparesBytes(ctx, plan.ResumeTs)
	}
	return n, err
}
