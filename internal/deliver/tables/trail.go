package tables

import (
	"cmp"
	"context"
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Trail returns the tables that valid rules pick or withhold at from, and their DDLs. Its last step is at to.
func (s *Service) Trail(ctx context.Context, rules []string, from, to uint64) (view.Trail, error) {
	e, err := s.excerpt(ctx, rules, nil, from, to)
	if err != nil {
		return nil, err
	}
	return append(e.trail(to), func() view.Step { return view.Step{TS: to} }), nil
}

// TraceUpTo has sub's rules follow the DDLs before a position at ts that their stored lineage may lack. acked has the parts that it may be of.
func (s *Service) TraceUpTo(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, acked catalog.Progress, ts uint64) (learned bool, _ error) {
	if !rules.Traced() {
		return false, nil
	}
	for _, from := range sub.TraceStarts(rules, acked) {
		if from >= ts {
			break
		}
		switch trail, err := s.Trail(ctx, sub.Tables, from, ts); {
		case err == nil:
			return rules.Follow(trail), nil
		case status.Code(err) != codes.OutOfRange:
			return false, err
		}
	}
	return false, nil // If their history is gone, the list of tables at ts must do.
}

// Databases returns the names of those that there are at ts.
func (s *Service) Databases(ctx context.Context, ts uint64) ([]string, error) {
	found := schema.New()
	err := s.scan(ctx, keys.Set{schema.DatabaseKeys}, ts, found.Load)
	return found.Databases(), err
}

func trailOf(wanted schema.Wanted, commits ...schema.Commit) (trail []view.Step) {
	ifWanted := func(d *schema.Definition) *fairfeedv1.Table {
		if wanted.Has(d) {
			return d.Table
		}
		return nil
	}
	for _, commit := range commits {
		step := view.Step{TS: commit.TS}
		for _, change := range commit.Changes {
			if before, after := ifWanted(change.Before), ifWanted(change.After); before != nil || after != nil {
				step.Changes = append(step.Changes, &fairfeedv1.TableChange{
					Before: before, After: after, Snapshot: before == nil && !commit.Creates(after), Replaced: before != nil && after != nil && change.GoesBack(),
				})
			} else if change.Renumbers() {
				step.Renumbered = append(step.Renumbered, &fairfeedv1.TableChange{Before: change.Before.Table, After: change.After.Table})
			}
		}
		trail = append(trail, step)
	}
	return trail
}

// addExcluded lets the stream trace where the rows of a withheld table may go.
func (w *stepWriter) addExcluded(commit schema.Commit) {
	step := trailOf(w.watched, commit)[0]
	for _, c := range step.Renumbered {
		told := &fairfeedv1.TableChange{Before: w.outline(c.Before), After: w.outline(c.After)}
		w.add('n', binary.BigEndian.AppendUint64(nil, uint64(c.After.Id)), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Renumbered{Renumbered: told}})
	}
	for _, c := range step.Changes {
		if told := (&fairfeedv1.TableChange{Before: w.outline(c.Before), After: w.outline(c.After), Replaced: c.Replaced}); told.Before != c.Before || told.After != c.After {
			id := binary.BigEndian.AppendUint64(nil, uint64(cmp.Or(c.After, c.Before).Id))
			w.add('e', id, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Excluded{Excluded: told}})
		}
	}
}

// outline leaves an excluded table only its names and ids. It may have been excluded for a definition that no stream can carry.
func (w *stepWriter) outline(table *fairfeedv1.Table) *fairfeedv1.Table {
	if table == nil || w.wanted.Has(&schema.Definition{Table: table}) {
		return table
	}
	outline := &fairfeedv1.Table{Id: table.Id, Database: table.Database, Name: table.Name}
	for _, column := range table.Columns {
		outline.Columns = append(outline.Columns, &fairfeedv1.Column{Id: column.Id, Name: column.Name})
	}
	if table.Partitioning != nil {
		outline.Partitioning = new(fairfeedv1.Partitioning)
		for _, id := range schema.PhysicalIDs(table) {
			outline.Partitioning.Partitions = append(outline.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: id})
		}
	}
	return outline
}
