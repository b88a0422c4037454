package puller

import (
	"context"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// noteStopTimeout is how long a consumer's error waits for etcd.
const noteStopTimeout = 2 * time.Second

// narrowing implements pipeline.Source.Narrow.
func (p *Puller) narrowing(ctx context.Context, plan *pullerv1.Plan) (*pipeline.Narrowing, error) {
	sub, err := p.catalog.Get(ctx, plan.Reader.Name)
	if err != nil {
		return nil, err
	}
	if sub.ID != plan.Reader.SubscriptionId || sub.Epoch != plan.Reader.Epoch {
		return nil, position.Changed()
	}
	n := &pipeline.Narrowing{Stopped: func(ts uint64, reason string) {
		ctx, cancel := context.WithTimeout(ctx, noteStopTimeout)
		defer cancel()
		if err := p.catalog.NoteStop(ctx, sub, plan.Reader.Part, ts, reason); err != nil {
			p.config.Logger.Warn("cannot record why a stream has stopped", "subscription", sub.Name, "reason", reason, "error", err)
		}
	}}
	n.KeepLineage = func(ctx context.Context) error { return p.catalog.KeepLineage(ctx, sub, n.Rules) }
	if n.Rules, err = sub.Rules().View(); err == nil && len(plan.Where) > 0 {
		n.ComparesBytes, err = p.tables.ComparesBytes(ctx, plan.ResumeTs)
	}
	return n, err
}
