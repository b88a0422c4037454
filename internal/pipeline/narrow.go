package pipeline

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Narrowing is what a puller gives a stream that leaves out columns or rows.
type Narrowing struct {
	Rules         *view.Rules
	ComparesBytes bool
	// KeepLineage stores that of Rules.
	KeepLineage func(context.Context) error
	// Stopped is told why the rules let the stream go no further than ts.
	Stopped func(ts uint64, reason string)
}

// narrowTo has the stream leave out the columns and rows that n's rules do.
func (t *tableStream) narrowTo(ctx context.Context, n *Narrowing) {
	stop := func(ts uint64, err error) error {
		n.Stopped(ts, status.Convert(err).Message())
		return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
	}
	tracer, stream, send := view.NewTracer(n.Rules, t.schemaTS), view.NewStream(n.Rules, n.ComparesBytes), t.out.Changes
	t.schemas.amend = func(changes []*schemaChange) error {
		learned := false
		for _, c := range changes {
			learned = tracer.Take(view.Step{TS: c.ts, Changes: c.tables}) || learned
			for _, table := range c.tables {
				n.Rules.At(c.ts).Amend(table)
			}
		}
		if learned {
			return n.KeepLineage(ctx)
		}
		return nil
	}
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
