package tables

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// update returns what is to be applied at ts.
func (f *follower) update(ts uint64) *schema.Update {
	if f.updates[ts] == nil {
		f.updates[ts] = &schema.Update{TS: ts, Imports: make(map[string]*schema.Import)}
	}
	return f.updates[ts]
}

// scheduleRecorded adds to the updates up to ts the imports that only PD's etcd tells of.
func (f *follower) scheduleRecorded(ctx context.Context, ts uint64) error {
	first := f.recordedTo + 1
	if ts < first {
		return nil
	}
	if f.recordedTo = ts; !f.service.hasTiDB() {
		return nil
	}
	// A restore registers before it creates a table, and the records may be seconds older than that.
	if err := f.service.config.Imports.AwaitBegun(ctx, min(f.definedTS, ts)); err != nil {
		return err
	}
	records, err := f.service.config.Imports.Await(ctx, ts)
	if err != nil {
		return err
	}
	lost := maps.Clone(f.recorded)
	for _, r := range records {
		if r.From > ts && !f.recorded[r.Name()] || r.Until != 0 && r.Until < first {
			continue
		}
		name := r.Name()
		if delete(lost, name); !f.recorded[name] && r.Import() != nil {
			f.recorded[name], f.update(max(r.From, first)).Imports[name] = true, r.Import()
		}
		if r.Until == 0 || r.Until > ts {
			continue
		}
		delete(f.recorded, name)
		u := f.update(r.Until)
		if u.Imports[name] = nil; len(r.Filled) > 0 {
			u.Filled = append(u.Filled, r.FilledKeys())
		}
		if r.MayDefine() {
			u.Whole, u.WithRows = true, append(u.WithRows, r.WithRows()...)
		}
	}
	for name := range lost { // etcd has been restored.
		delete(f.recorded, name)
		f.update(first).Imports[name] = nil
	}
	return nil
}

// readWhole puts every definition among the changes at ts.
func (f *follower) readWhole(ctx context.Context, ts uint64) error {
	return f.service.scan(ctx, keys.Set{schema.Keys}, ts, func(key, value []byte) {
		if f.service.defines(key) {
			f.keep(change.Change{Key: key, Value: value, CommitTS: ts})
		}
	})
}

// addWhole lets a stream find what else has changed since it was last told. It drops every table that is not named, by an effect or here.
// Raw keys have their list in the commit's effect.
func (w *stepWriter) addWhole(commit schema.Commit) {
	named := make(map[int64]bool)
	effects, _ := commit.Effect(w.wanted) // addTables has met any error.
	for _, effect := range effects {
		named[effect.After.GetId()] = true
	}
	w.add('w', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Whole{Whole: true}})
	for _, table := range commit.Tables {
		if !w.raw && w.wanted.Has(table) && !named[table.Id] {
			w.add('u', binary.BigEndian.AppendUint64(nil, uint64(table.Id)), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Unchanged{Unchanged: table.Table}})
		}
	}
}

// importing has the tables that imports are filling, by id.
type importing map[int64]*schema.Definition

func (m importing) apply(commit schema.Commit) {
	for _, change := range commit.Changes {
		if change.Before != nil {
			delete(m, change.Before.Id)
		}
	}
	for _, change := range commit.Changes {
		m.add(change.After)
	}
}

func (m importing) add(table *schema.Definition) {
	if table.Importing() {
		m[table.Id] = table
	}
}

// before returns a copy of m as it was before its last commits.
func (m importing) before(commits []schema.Commit) importing {
	m = maps.Clone(m)
	for _, commit := range slices.Backward(commits) {
		undone := schema.Commit{Changes: slices.Clone(commit.Changes)}
		for i, change := range commit.Changes {
			undone.Changes[i] = schema.Change{Before: change.After, After: change.Before}
		}
		m.apply(undone)
	}
	return m
}

// awaited says what a's watermarks wait for at ts, if anything. With no view, every table that it follows counts as sent.
func (m importing) awaited(a audience, ts uint64) string {
	if len(m) == 0 {
		return ""
	}
	for _, id := range slices.Sorted(maps.Keys(m)) {
		switch d, what := m[id], m[id].Awaits(a.keys, a.raw); {
		case what == "" || !a.wanted.Has(d) || a.view != nil && !a.view.At(ts).Sends(d.Unpacked().Table):
		case a.raw: // Its consumer is told no names.
			return fmt.Sprintf("the rows of table %d, from %s", id, what)
		default:
			return fmt.Sprintf("the rows of %q.%q, from %s", d.Database, d.Name, what)
		}
	}
	return ""
}

// Imports says what sub's watermark now waits for, if anything, and lists the keys of the running imports that name no table.
func (s *Service) Imports(sub *catalog.Subscription) (awaited string, tasks []string) {
	if !s.hasTiDB() || !sub.Ranges.Overlaps(schema.TableKeys) {
		return "", nil
	}
	for _, r := range s.config.Imports.Latest() {
		if r.IsTask() && !r.Ended {
			tasks = append(tasks, r.Source)
		}
	}
	slices.Sort(tasks)
	if k := s.furthest(); k != nil && len(k.importing) > 0 {
		a := k.audience(sub, sub.Ranges)
		if awaited = k.importing.awaited(a, k.history.To); awaited != "" { // Rules may take long to parse.
			a.view, _ = sub.Rules().View()
			awaited = k.importing.awaited(a, k.history.To)
		}
	}
	return awaited, tasks
}

// AwaitImports returns once Imports and LastImportEnd can tell of those since ts. A puller that has just started knows of none.
// It misses none that was running at askedTS, when the tables were asked for.
func (s *Service) AwaitImports(ctx context.Context, ts, askedTS uint64) error {
	through := max(lately(ts), min(ts, askedTS), 1)
	if k := s.reaching(ts); k != nil && (!s.hasTiDB() || k.history.To >= through) {
		return nil
	}
	if err := ctx.Err(); err != nil { // It would begin a follower for nobody.
		return err
	}
	_, err := s.step(ctx, ts, through)
	return err
}

// lately allows for a position that rests on another puller's definitions, which may be a moment ahead.
func lately(ts uint64) uint64 { return tso.Add(ts, -upcomingWithin) }

// reaching returns the furthest of the loaded histories that begin by ts, or nil.
func (s *Service) reaching(ts uint64) (best *known) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.followers {
		if f.loaded && f.history.From <= ts && (best == nil || f.history.To > best.history.To) {
			best = f.knownLocked()
		}
	}
	return best
}

// LastImportEnd returns the last timestamp above after before which an import is known to have held sub's watermark, or 0.
func (s *Service) LastImportEnd(sub *catalog.Subscription, after uint64) uint64 {
	back, latest := s.reaching(after), s.furthest()
	if latest == nil {
		return 0
	}
	end := latest.lastImportEnd(sub, after)
	switch {
	case end != 0 || back == nil || back.follower == latest.follower:
		return end
	case back.history.To >= lately(after) && back.importing.awaited(back.audience(sub, sub.Ranges), after) != "":
		return max(back.history.To, after) + 1
	}
	return back.lastImportEnd(sub, after)
}

func (k *known) lastImportEnd(sub *catalog.Subscription, after uint64) uint64 {
	history, _ := k.concerning(sub, sub.Ranges)
	for _, commit := range slices.Backward(history.After(after)) {
		for _, change := range commit.Changes {
			if held := change.Before; held.Importing() && (importing{held.Id: held}).awaited(k.audience(sub, sub.Ranges), commit.TS) != "" {
				return commit.TS
			}
		}
	}
	return 0
}

// ImportTrouble returns what keeps this puller's records of imports from being up to date, if anything.
func (s *Service) ImportTrouble() error { return s.config.Imports.Trouble(s.config.Now()) }
