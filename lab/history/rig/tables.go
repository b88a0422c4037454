package rig

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// SplitTables gives some tables or partitions shards of their own, unless placement is down.
func (r *Rig) SplitTables(ctx context.Context, ids []int64) { _ = r.control.SplitTables(ctx, ids...) }

// Ingest puts rows under keys that have had none, with no word to the feeds. It waits out failures while ctx lasts.
func (r *Rig) Ingest(ctx context.Context, ts uint64, rows map[string][]byte) error {
	for key, value := range rows {
		if err := insist(ctx, func() error {
			err := r.control.Ingest(ctx, ts, map[string]string{key: string(value)})
			if err != nil && strings.Contains(err.Error(), "has a later version") { // from a try that got no answer
				return nil
			}
			return err
		}); err != nil {
			return fmt.Errorf("ingest: %w", err)
		}
	}
	return nil
}

// LabelRange tells PD of an import into some keys, as Lightning does. Both it and remove wait out failures while ctx lasts.
func (r *Rig) LabelRange(ctx context.Context, start, end []byte) (remove func() error, _ error) {
	return keep(ctx, func() (func() error, error) { return r.control.LabelRange(ctx, start, end) })
}

// RegisterTask is like LabelRange, for the key by which a "restore" or "lightning" says that it runs.
func (r *Rig) RegisterTask(ctx context.Context, kind string) (remove func() error, _ error) {
	return keep(ctx, func() (func() error, error) { return r.control.RegisterTask(ctx, kind) })
}

func keep(ctx context.Context, put func() (remove func() error, _ error)) (remove func() error, _ error) {
	var removals []func() error
	err := insist(ctx, func() error {
		remove, err := put()
		if remove != nil { // A try that got no answer may have left one too.
			removals = append(removals, remove)
		}
		return err
	})
	return func() (err error) {
		for _, remove := range removals {
			err = errors.Join(err, insist(ctx, remove))
		}
		return err
	}, err
}

func insist(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !chance.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// DisturbTables merges, moves and silences the shards of TiDB's tables until faults ends. They lie beyond those that Disturb picks from.
func (r *Rig) DisturbTables(faults context.Context, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, "tables' shards")
	for chance.Sleep(faults, chance.Between(random, 0, 8*time.Second)) {
		change := control.Change{
			Do: chance.Pick(random, scenario.Merge, scenario.ChangeLeaders, scenario.Move, scenario.SilenceShards), OfTables: true, Shards: 2 + random.IntN(8), Parts: 2,
		}
		if hit, _ := r.control.Change(faults, change, 0); hit > 0 {
			note(change.Do+" of tables", "shards", hit)
		}
	}
}
