package keyed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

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
	// These belong to Expect.
	layouts  map[*fairfeedv1.Table]Layout
	key, row []byte
	// foreign counts the rows that somebody else has written to the tables' places.
	foreign int
}

// digest goes by the members of a row's object. A DDL that moves a column, or adds one of nulls, rewrites no row.
func digest(key, object []byte) uint64 {
	var members map[string]json.RawMessage
	if json.Unmarshal(object, &members) != nil {
		members = map[string]json.RawMessage{"": object}
	}
	content := slices.Clone(key)
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if value := members[name]; string(value) != "null" {
			content = append(strconv.AppendQuote(content, name), value...)
		}
	}
	return destination.Digest(content)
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
	if r.key, r.row = r.key[:0], r.row[:0]; layout != nil {
		r.key, _ = layout.AppendKey(r.key, c.Key, values)
		r.row = layout.AppendRow(r.row, values)
	}
	return destination.Entry{Table: table, Key: c.Key, Digest: digest(r.key, r.row)}
}

func (r *running) Scan(_ func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	isRead := map[string]bool{}
	for _, entry := range r.entries {
		if isRead[entry.Place] || entry.SubscriptionID != r.progress.SubscriptionID {
			continue
		}
		isRead[entry.Place] = true
		if err := r.store.(Reader).Read(r.ctx, entry.Place, func(op *Op) {
			if op.StoreKey == nil {
				r.foreign++
				return
			}
			visit(&destination.Entry{Key: op.StoreKey, Digest: digest(op.Key, op.Row)})
		}); err != nil {
			return fmt.Errorf("%.200q: %w", entry.Place, err)
		}
	}
	return nil
}

func (*running) NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error) {
	return false, nil
}

func (r *running) Unchecked() (all []string, _ error) {
	if r.foreign > 0 {
		all = append(all, fmt.Sprintf("%d documents that the sink has not written", r.foreign))
	}
	mapper, isMapper := r.store.(Mapper)
	for _, layout := range r.layouts {
		if isMapper && layout != nil {
			lossy, err := mapper.FindLossy(r.ctx, layout)
			if err != nil {
				return nil, err
			}
			all = append(all, lossy...)
		}
	}
	return all, nil
}

// Doubted has the ids with more refused rows than are listed.
func (r *running) Doubted() keys.Set {
	var ids []int64
	for id, entry := range r.entries {
		if entry.LeftOut.Others && entry.SubscriptionID == r.progress.SubscriptionID {
			ids = append(ids, id)
		}
	}
	return row.Ranges(ids)
}

func (r *running) Close() { r.store.Close() }
