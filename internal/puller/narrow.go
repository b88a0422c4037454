package puller

import (
	"context"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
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
	n := &pipeline.Narrowing{StoredBytes: storedBytes(sub.Rules()), Stopped: func(ts uint64, reason string) {
		if plan.Reader.Session == 0 { // A peek disturbs nobody.
			return
		}
		ctx, cancel := context.WithTimeout(ctx, noteStopTimeout)
		defer cancel()
		if err := p.catalog.NoteStop(ctx, sub, plan.Reader.Part, ts, reason); err != nil {
			p.config.Logger.Warn("cannot record why a stream has stopped", "subscription", sub.Name, "reason", reason, "error", err)
		}
	}}
	n.KeepLineage = func(ctx context.Context) error { return p.catalog.KeepLineage(ctx, sub, n.Rules) }
	if n.Rules, err = sub.Rules().View(); err != nil {
		return nil, err
	}
	if sub.Rules().WithholdRows() {
		if n.Seal, err = p.catalog.Sealer(ctx, sub); err != nil {
			return nil, err
		}
	}
	if n.Rules.LacksLineage() {
		if err := p.gateway.BeginLineage(ctx, sub, n.Rules); err != nil {
			return nil, err
		}
		if err := n.KeepLineage(ctx); err != nil { // Its legs and the other parts must agree.
			return nil, err
		}
	}
	if err = p.traceUnacknowledged(ctx, sub, plan, n); err == nil && len(sub.Rules().Where) > 0 {
		n.ComparesBytes, err = p.tables.ComparesBytes(ctx, plan.ResumeTs)
	}
	return n, err
}

// dateLineages has the store remember its first such puller, although no stream may open for long.
func (p *Puller) dateLineages(ctx context.Context) {
	for more := true; more; {
		_, err := p.catalog.TracedSince(ctx)
		more = err != nil && wait.Sleep(ctx, time.Second)
	}
}

// traceUnacknowledged follows the DDLs up to a consumer's own position, which the stored lineage may lack.
func (p *Puller) traceUnacknowledged(ctx context.Context, sub *catalog.Subscription, plan *pullerv1.Plan, n *pipeline.Narrowing) error {
	acked := p.catalog.Progress(sub)
	part := int(plan.Reader.Part)
	if part >= len(acked) {
		return nil
	}
	if learned, err := p.tables.TraceUpTo(ctx, sub, n.Rules, acked[part:part+1], plan.ResumeTs); !learned {
		return err
	}
	return n.KeepLineage(ctx)
}
