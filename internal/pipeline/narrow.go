package pipeline

import (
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
	// Stopped is told why the rules let the stream go no further than ts.
	Stopped func(ts uint64, reason string)
}

// narrowTo has the stream leave out the columns and rows that n's rules do.
func (t *tableStream) narrowTo(n *Narrowing) {
	stop := func(ts uint64, err error) error {
		n.Stopped(ts, status.Convert(err).Message())
		return status.Error(codes.FailedPrecondition, status.Convert(err).Message())
	}
	if n.Seal != nil {
		t.out = concealing(t.out, n.Seal)
	}
	stream, send := view.NewStream(n.Rules, n.ComparesBytes), t.out.Changes
	// The leg has done this, but not for the differences that a stream finds between pullers after a restore.
	t.schemas.amend = func(c *schemaChange) {
		if c.whole && c.stop == "" {
			if err := n.Rules.Check(view.Step{TS: c.ts, Changes: c.tables}); err != nil {
				c.stop = err.Error()
			}
		}
		for _, table := range c.tables {
			n.Rules.At(c.ts).Amend(table)
		}
	}
	t.shows, t.stopped = stream.Shows, n.Stopped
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
			return stop(t.passTo, err)
		case len(narrowed) > 0:
			return send(narrowed)
		}
		return nil
	}
}
