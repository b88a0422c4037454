package pipeline

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Narrowing is what a puller gives a stream that leaves out columns or rows.
type Narrowing struct {
	Rules         *view.Rules
	ComparesBytes bool
	// StoredBytes is the size of Rules in the catalog.
	StoredBytes int
	// Seal is set if the rules withhold rows. It hides their keys in a position.
	Seal func(token []byte) ([]byte, error)
	// KeepLineage stores that of Rules.
	KeepLineage func(context.Context) error
	// Stopped is told why the rules let the stream go no further than ts.
	Stopped func(ts uint64, reason string)
}

// step has a rename into or out of an exclusion as one change, where the stream itself sees a table come or go.
func (c *schemaChange) step() view.Step {
	step, named := view.Step{TS: c.ts, Changes: slices.Clone(c.excluded), Renumbered: c.renumbered}, make(map[[2]int64]bool)
	for _, table := range c.excluded {
		named[[2]int64{table.Before.GetId(), 0}], named[[2]int64{0, table.After.GetId()}] = true, true
	}
	for _, table := range c.tables {
		if !named[[2]int64{table.Before.GetId(), table.After.GetId()}] {
			step.Changes = append(step.Changes, table)
		}
	}
	return step
}

// narrowTo has the stream leave out the columns and rows that n's rules do.
func (t *tableStream) narrowTo(ctx context.Context, n *Narrowing) {
	stop := func(ts uint64, err error) error {
		n.Stopped(ts, status.Convert(err).Message())
		return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
	}
	if n.Seal != nil {
		t.out = concealing(t.out, n.Seal)
	}
	tracer, stream, send := view.NewTracer(n.Rules, t.schemaTS), view.NewStream(n.Rules, n.ComparesBytes), t.out.Changes
	t.schemas.amend = func(changes []*schemaChange) error {
		learned := false
		for _, c := range changes {
			learned = tracer.Take(c.step()) || learned
			for _, table := range c.tables {
				rules := n.Rules.At(c.ts)
				rules.Amend(table)
				table.Snapshot = table.Snapshot && table.After != nil && rules.Sends(table.After) // Not in Amend, since a leg may have an older lineage.
			}
		}
		if learned {
			return n.KeepLineage(ctx)
		}
		return nil
	}
	t.shows = stream.Shows
	t.narrow = func(whole []*fairfeedv1.TableChange) ([]*fairfeedv1.TableChange, error) {
		visible, err := stream.Alter(t.schemaTS, whole)
		if err != nil {
			return nil, stop(t.schemaTS, err)
		}
		return visible, nil
	}
	t.out.Changes = func(encoded []byte) error {
		switch narrowed, err := stream.Narrow(encoded); {
		case err != nil:
			return stop(t.limit, err)
		case len(narrowed) > 0:
			return send(narrowed)
		}
		return nil
	}
}
