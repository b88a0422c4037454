package keyed

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// running is a destination.Running.
type running struct {
	Server
	ctx   context.Context
	store Store
	state
	// layouts and content belong to Expect.
	layouts map[*fairfeedv1.Table]Layout
	content []byte
}

// Freeze only reads the state, since the rows cannot be held still.
func (k *keyed) Freeze(ctx context.Context, env destination.Environment, source destination.Source, _ *scratch.Disk) (destination.Copy, error) {
	if k.IsCache() {
		return nil, errors.New("the sink only invalidates a cache, and keeps no rows to compare")
	}
	store, err := k.Connect(ctx, env, source, 1, k.timeout)
	if err != nil {
		return nil, err
	}
	r := &running{Server: k.Server, ctx: ctx, store: store, layouts: map[*fairfeedv1.Table]Layout{}}
	r.state, err = load(ctx, store, env.StoreID)
	if p := r.progress; err == nil && (p.SubscriptionID != source.ID || p.ResumeTS < p.AheadTS || len(r.sweeps)+len(r.spoiled) > 0 || len(r.Checkpoints()[0].Owed()) > 0) {
		err = destination.ErrNotWhole
	}
	if err != nil {
		store.Close()
		return nil, err
	}
	return r, nil
}

func (r *running) Checkpoints() []destination.Checkpoint {
	return []destination.Checkpoint{{Position: r.progress.Position, ResumeTS: r.progress.ResumeTS, Watermark: r.progress.ResumeTS}}
}

func (r *running) Expect(c *change.Change, table *fairfeedv1.Table, values []row.Value) destination.Entry {
	layout, known := r.layouts[table]
	if !known {
		routed, entry := proto.CloneOf(table), r.entries[addressed.IDOf(c.Key)]
		routed.Database, routed.Name = cmp.Or(entry.Database, table.Database), cmp.Or(entry.Table, table.Name)
		layout, _ = r.Layout(addressed.Describe(routed)) // The sink stops at a table that has none, and its rows are then missing.
		r.layouts[table] = layout
	}
	if r.content = r.content[:0]; layout != nil {
		r.content, _ = layout.AppendKey(r.content, c.Key, values)
		r.content = layout.AppendRow(r.content, values)
	}
	return destination.Entry{Table: table, Key: c.Key, Digest: destination.Digest(r.content)}
}

func (r *running) Scan(_ func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	var content []byte
	isRead := map[string]bool{}
	for _, entry := range r.entries {
		if isRead[entry.Place] || entry.SubscriptionID != r.progress.SubscriptionID {
			continue
		}
		isRead[entry.Place] = true
		if err := r.store.(Reader).Read(r.ctx, entry.Place, func(op *Op) {
			content = append(append(content[:0], op.Key...), op.Row...)
			visit(&destination.Entry{Key: op.StoreKey, Digest: destination.Digest(content)})
		}); err != nil {
			return fmt.Errorf("%.200q: %w", entry.Place, err)
		}
	}
	return nil
}

func (*running) NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error) {
	return false, nil
}

func (*running) RunsAhead()        {}
func (*running) Doubted() keys.Set { return nil }
func (r *running) Close()          { r.store.Close() }
